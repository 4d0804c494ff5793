package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Place;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks after mail that has gone unanswered, since it or its answer may have been lost with nobody to say so. A probe has no
 * payload and follows its letters, so mail that is merely queued is never sent twice. A probe needs evidence of a loss, and credit.
 */
final class Backstop {
    private static final long PATIENCE_NANOS = 1_000_000_000;
    private static final long MOST_PATIENCE_NANOS = 8_000_000_000L;
    private static final int CHECKS_PER_TICK = 64;
    private static final int MOST_CHECKS_BETWEEN_PROBES = 16;

    private final GroupContext<DepotRecord> context;
    private final Router router;

    private int budget;
    private int firstChannel;

    Backstop(GroupContext<DepotRecord> context, Router router) {
        this.context = context;
        this.router = router;
    }

    /** {@code reroute} looks again at where waiting mail should go. */
    void tick(List<Channel> channels, long now, Consumer<Transmission> reroute) {
        budget = CHECKS_PER_TICK;
        firstChannel = (firstChannel + 1) % Math.max(1, channels.size());
        for (int i = 0; i < channels.size(); i++) {
            Channel channel = channels.get((firstChannel + i) % channels.size());
            if (channel.connected()) {
                probeOverdue(channel, now);
            } else {
                lookUp(channel.unanswered, now, _ -> {});
                lookUp(channel.waiting, now, reroute);
            }
        }
    }

    private void probeOverdue(Channel channel, long now) {
        long patience = Math.clamp(4 * channel.usualDelayNanos(), PATIENCE_NANOS, MOST_PATIENCE_NANOS);
        for (Transmission oldest = due(channel.unanswered, now, patience);
                oldest != null;
                oldest = due(channel.unanswered, now, patience)) {
            if (!(channel.overtaken(oldest.checkedAt) || channel.mayProbeBlindly(now, patience)) || !probe(oldest)) {
                return;
            }
            checked(channel.unanswered, oldest, now);
        }
    }

    /** For the mail of a group that is out of reach. */
    private void lookUp(TransmissionList list, long now, Consumer<Transmission> afterwards) {
        for (Transmission oldest = due(list, now, PATIENCE_NANOS);
                oldest != null;
                oldest = due(list, now, PATIENCE_NANOS)) {
            checked(list, oldest, now);
            if (Integer.bitCount(oldest.checks) == 1 || oldest.checks % MOST_CHECKS_BETWEEN_PROBES == 0) {
                probe(oldest);
            }
            afterwards.accept(oldest);
        }
    }

    private @Nullable Transmission due(TransmissionList list, long now, long patienceNanos) {
        Transmission oldest = list.first();
        return oldest != null && budget > 0 && now - oldest.checkedAt >= patienceNanos ? oldest : null;
    }

    private void checked(TransmissionList list, Transmission transmission, long now) {
        budget--;
        list.remove(transmission);
        list.addLast(transmission);
        transmission.checkedAt = now;
        transmission.checks++;
    }

    /** Says whether that has been seen to, which it has not if there is no credit. */
    boolean probe(Transmission transmission) {
        ReceiverQueue queue = transmission.queue;
        int first = queue.indexAfter(transmission.acknowledgedSeq);
        Channel channel = transmission.waitlist == null ? transmission.channel : null;
        if (first == queue.size()
                || (channel != null && !channel.connected() && !channel.shouldLookUp(queue.receiver()))) {
            return true;
        }
        Resident sender = transmission.sender;
        long seq = Math.max(transmission.sentSeq, queue.seq(first));
        Body probe = new Body.Probe(sender.name, seq, transmission.round, router.placeOf(sender));
        boolean sent = channel == null ? router.offer(queue.receiver(), probe) : send(channel, transmission, probe);
        if (sent) {
            context.count(Counter.MAIL_PROBES);
        }
        return sent;
    }

    /** If its depot is out of reach it goes by way of the home, since the receiver may have left that depot before. */
    private boolean send(Channel channel, Transmission transmission, Body probe) {
        String receiver = transmission.queue.receiver();
        int group = channel.connected() ? channel.group : context.topology().homeOf(receiver);
        if (!context.reachable(group) || !router.spendCredit(group)) {
            return false;
        }
        if (!channel.connected()) {
            channel.lookedUp(receiver);
        }
        router.send(group, receiver, channel.connected() ? transmission.place : Place.UNKNOWN, probe);
        return true;
    }
}
