package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks after mail that has gone unanswered, since a forwarder or an answer may have been lost with nobody to say so. A
 * probe has no payload and follows its letters, so mail that is merely queued is never sent twice. All share one budget.
 */
final class Backstop {
    private static final long PATIENCE_NANOS = 1_000_000_000;
    private static final long MOST_PATIENCE_NANOS = 8_000_000_000L;
    private static final int CHECKS_PER_TICK = 64;
    private static final int MOST_CHECKS_BETWEEN_PROBES = 16;
    // After any change of leader, since mail to others may have been forwarded to the old one, or answered by way of
    // it.
    private static final long ALERT_NANOS = 500_000_000;
    private static final long ALERT_PATIENCE_NANOS = 200_000_000;
    private static final int ALERT_CHECKS_PER_TICK = 512;

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private long alertUntil;
    private int budget;
    private int firstChannel;

    Backstop(GroupContext<DepotRecord> context, Router router) {
        this.context = context;
        this.router = router;
        this.alertUntil = context.env().nanos();
    }

    void leaderChanged(long now) {
        alertUntil = now + ALERT_NANOS;
    }

    boolean alert(long now) {
        return now - alertUntil < 0;
    }

    /** {@code reroute} looks again at where waiting mail should go. */
    void tick(List<Channel> channels, long now, Consumer<Transmission> reroute) {
        boolean alert = alert(now);
        budget = alert ? ALERT_CHECKS_PER_TICK : CHECKS_PER_TICK;
        firstChannel = (firstChannel + 1) % Math.max(1, channels.size());
        for (int i = 0; i < channels.size(); i++) {
            Channel channel = channels.get((firstChannel + i) % channels.size());
            check(channel.unanswered, now, alert && channel.connected(), patience(channel), _ -> {});
            if (!channel.connected()) {
                check(channel.waiting, now, false, PATIENCE_NANOS, reroute);
            }
        }
    }

    /** Probes need no credit, so those for mail that is only queued would swamp the slow depot where it waits. */
    private static long patience(Channel channel) {
        return channel.connected()
                ? Math.clamp(4 * channel.usualDelayNanos(), PATIENCE_NANOS, MOST_PATIENCE_NANOS)
                : PATIENCE_NANOS;
    }

    private void check(
            TransmissionList list, long now, boolean alert, long usualPatience, Consumer<Transmission> afterwards) {
        long patience = alert ? ALERT_PATIENCE_NANOS : usualPatience;
        for (Transmission oldest = list.first();
                oldest != null && budget > 0 && now - oldest.checkedAt >= patience;
                oldest = list.first()) {
            budget--;
            list.remove(oldest);
            list.addLast(oldest);
            oldest.checkedAt = now;
            int most = list.waiting ? MOST_CHECKS_BETWEEN_PROBES : 2;
            if (alert || Integer.bitCount(++oldest.checks) == 1 || oldest.checks % most == 0) {
                probe(oldest);
            }
            afterwards.accept(oldest);
        }
    }

    /** One whose depot is out of reach goes by way of the home, since the receiver may have left that depot before. */
    void probe(Transmission transmission) {
        ReceiverQueue queue = transmission.queue;
        int first = queue.indexAfter(transmission.acknowledgedSeq);
        Channel channel = transmission.channel;
        boolean parked = transmission.waitlist != null;
        if (first < queue.size()
                && (channel == null || parked || channel.connected() || channel.shouldLookUp(queue.receiver()))) {
            context.count(Counter.MAIL_PROBES);

            Resident sender = transmission.sender;
            long seq = Math.max(transmission.sentSeq, queue.seq(first));
            Body probe = new Body.Probe(sender.name, seq, transmission.round, router.placeOf(sender));
            if (channel == null || parked) {
                router.send(queue.receiver(), probe);
            } else if (channel.connected()) {
                router.send(channel.group, queue.receiver(), transmission.place, probe);
            } else if (router.homeReachable(queue.receiver())) {
                router.sendHome(Envelope.of(queue.receiver(), 0, probe));
            }
        }
    }
}
