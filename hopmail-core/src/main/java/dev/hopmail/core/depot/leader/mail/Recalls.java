package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Recall;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks receivers to bar the mail that an operator has recalled, until each has answered. */
public final class Recalls implements Reviewer {
    private static final int REQUESTS_PER_TICK = 256;
    private static final long REPEAT_NANOS = 2_000_000_000L;
    private static final long NEXT_PART_NANOS = 100_000_000;

    /** One sender's queues that have yet to be asked about, this time round. */
    private static final class Round {
        final ArrayDeque<ReceiverQueue> left = new ArrayDeque<>();
        long nextAt;
        /** It has asked about only a part of some queue. */
        boolean partly;

        /** How many orders its agent had judged, since a new one is acted on at once. */
        long orders = -1;
    }

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private final Consumer<Resident> wake;
    private final Map<Resident, Round> rounds = new LinkedHashMap<>();

    /** {@code wake} is given each sender with recalled mail on every tick, until after the last has gone. */
    public Recalls(GroupContext<DepotRecord> context, Router router, Consumer<Resident> wake) {
        this.wake = wake;
        this.context = context;
        this.router = router;
    }

    @Override
    public boolean review(Resident sender) {
        if (!sender.outbox().hasRecalls()
                || (!rounds.containsKey(sender) && recalled(sender).findAny().isEmpty())) {
            return false;
        }
        Round round = rounds.computeIfAbsent(sender, _ -> new Round());
        if (round.orders == sender.ordersJudged()) {
            return false;
        }
        round.orders = sender.ordersJudged();
        round.nextAt = context.env().nanos();
        return true;
    }

    @Override
    public boolean polls(Resident sender) {
        return rounds.containsKey(sender);
    }

    public void tick() {
        if (rounds.isEmpty()) {
            return;
        }
        long now = context.env().nanos();
        rounds.keySet().stream()
                .filter(sender -> sender.session != null)
                .toList()
                .forEach(wake);
        rounds.entrySet().removeIf(each -> !refill(each.getKey(), each.getValue(), now));
        int budget = REQUESTS_PER_TICK;
        for (Map.Entry<Resident, Round> each : List.copyOf(rounds.entrySet())) {
            for (Round round = each.getValue(); budget > 0 && !round.left.isEmpty(); budget--) {
                round.partly |= ask(each.getKey(), round.left.remove(), null);
                round.nextAt = now + (round.partly ? NEXT_PART_NANOS : REPEAT_NANOS);
            }
        }
    }

    /** Starts the next round if it is due, and says whether there is more to do. */
    private static boolean refill(Resident sender, Round round, long now) {
        if (sender.session == null || !round.left.isEmpty() || now - round.nextAt < 0) {
            return sender.session != null;
        }
        round.partly = false;
        recalled(sender).forEach(round.left::add);
        return !round.left.isEmpty();
    }

    private static Stream<ReceiverQueue> recalled(Resident sender) {
        return sender.outbox().queues().stream().filter(queue -> sender.outbox().recallOf(queue, queue.seq(0)) != null);
    }

    /** The sender's end: that answer has committed. One that stops just short of a creation asks for its letter. */
    public void answered(Resident sender, Body.Barred barred) {
        ReceiverQueue queue = sender.outbox().queueFor(barred.receiver());
        if (queue != null && queue.seq(0) == barred.through() + 1 && queue.spawn(0) != null) {
            var _ = ask(sender, queue, queue.get(0).letter());
        }
    }

    /** Says whether it has left a part of the queue for later. */
    private boolean ask(Resident sender, ReceiverQueue queue, Entry.@Nullable Letter first) {
        Recall order = queue.size() == 0 ? null : sender.outbox().recallOf(queue, queue.seq(0));
        if (order == null) {
            return false;
        }
        long last = queue.seq(queue.indexAfter(order.through()) - 1);
        long through = order.discard() ? last : Math.min(last, queue.lastReturnedWith(0, ReceiverQueue.RETURNED_BYTES));
        List<Long> creations = queue.creations().filter(seq -> seq <= through).toList();
        router.route(Envelope.of(
                queue.receiver(), 0, new Body.Bar(sender.name, router.placeOf(sender), through, creations, first)));
        return through < last;
    }

    /** The receiver's end: its bar has committed. */
    public void barred(Resident receiver, Body.Bar bar) {
        router.reply(
                bar.sender(),
                bar.origin(),
                new Body.Barred(receiver.name, bar.through(), receiver.lanes().last(bar.sender())));
    }
}
