package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayDeque;

/** Transmits outboxes until their mail is saved: a window at a time, going back to the oldest after any loss. */
public final class OutboxSender {
    private static final int WINDOW = 512;
    private static final int WINDOW_BYTES = 4 << 20;
    private static final int RETRY_WINDOW = 16;
    private static final long FULL_WAIT_NANOS = 50_000_000;
    private static final int MOST_FULL_DOUBLINGS = 5;
    private static final int CHECKS_PER_TICK = 4_096;
    private static final int RESENDS_PER_TICK = 512;
    private static final int OVERLOAD_FRESH = 2_500;
    private static final int OVERLOAD_STRANDS = 500_000;

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private final ArrayDeque<Transmission> watched = new ArrayDeque<>();
    private int rounds;
    private long unsettledTicks = Transmission.NEWS_NANOS / GroupContext.TICK_NANOS;
    // Strands whose first transmission awaits its answer. Those that wait on a dead or full receiver soon stop
    // counting.
    private int fresh;

    public OutboxSender(GroupContext<DepotRecord> context, Router router) {
        this.context = context;
        this.router = router;
    }

    /** Takes over an outbox, after a landing or a change of leader. */
    public void adopt(Resident sender) {
        for (ReceiverQueue queue : sender.outbox.queues()) {
            queue.tracker = null;
            changed(sender, queue);
        }
    }

    public void changed(Resident sender, ReceiverQueue queue) {
        Transmission progress = Transmission.of(queue);
        if (progress == null) {
            progress = new Transmission(sender, queue);
            progress.round = ++rounds;
            progress.earlyRepeats = unsettledTicks > 0 ? 1 : 0;
            queue.tracker = progress;
            watched.add(progress);
            fresh++;
        }
        if (queue.size() == 0) {
            progress.done = true;
            age(progress);
        }
        if (progress.backlogged || queue.backlogged()) {
            progress.backlogged = queue.backlogged();
            tellBacklog(sender, queue);
        }
        transmit(progress);
    }

    /** Tells a host that has just loaded an agent which of its strands are past the soft cap. */
    public void loaded(Resident sender) {
        for (ReceiverQueue queue : sender.outbox.queues()) {
            if (queue.backlogged()) {
                tellBacklog(sender, queue);
            }
        }
    }

    private static void tellBacklog(Resident sender, ReceiverQueue queue) {
        boolean over = queue.backlogged();
        HostSessions.tell(
                sender,
                new DepotFrame.Backlog(
                        sender.attachment, queue.receiver(), over ? queue.size() : 0, over ? queue.bytes() : 0));
    }

    private void transmit(Transmission progress) {
        ReceiverQueue queue = progress.queue;
        int next = Math.clamp(progress.transmitted - queue.settled(), 0, queue.size());
        long window = progress.timeouts > 0 ? RETRY_WINDOW : WINDOW;
        if (queue.bytes() > WINDOW_BYTES) {
            window = Math.clamp((long) WINDOW_BYTES * queue.size() / queue.bytes(), 1, window);
        }
        if (next == 0 && !progress.held) {
            progress.deadline = context.env().nanos() + progress.patience();
        }
        progress.transmitted = queue.settled() + next;
        for (; next < Math.min(queue.size(), window) && !progress.held; next++) {
            progress.transmitted++;
            transmit(progress, next);
        }
    }

    private void transmit(Transmission progress, int index) {
        ReceiverQueue queue = progress.queue;
        Outbox.Outgoing outgoing = queue.get(index);
        Body.Mail mail = new Body.Mail(
                outgoing.letter(),
                index == 0 ? Lanes.NONE : queue.seq(index - 1),
                outgoing.letter().seq() == progress.vouchedSeq ? progress.vouchedSweeps : Lanes.UNVOUCHED,
                progress.round,
                router.placeOf(progress.sender),
                outgoing.spawn());
        if (outgoing.spawn() != null) {
            router.sendHome(Envelope.of(queue.receiver(), 0, mail));
        } else if (!router.send(queue.receiver(), mail, progress.timeouts % 2 == 1)) {
            age(progress);
        }
    }

    /** Mail for a name that does not exist would otherwise keep the letter that creates it outside the window. */
    private void transmitCreation(Transmission progress) {
        for (int index = 0; index < progress.queue.size(); index++) {
            if (progress.queue.get(index).spawn() != null) {
                transmit(progress, index);
                return;
            }
        }
    }

    private void age(Transmission progress) {
        fresh -= progress.fresh ? 1 : 0;
        progress.fresh = false;
    }

    private void rewind(Transmission progress) {
        context.count(Counter.MESSAGES_RESENT);
        progress.round = ++rounds;
        progress.transmitted = 0;
        progress.held = false;
        if (progress.receiverUnknown) {
            transmitCreation(progress);
        }
        transmit(progress);
    }

    /** Answers to the round so far no longer matter, and nothing more goes out until the wait is over. */
    private void hold(Transmission progress, long nanos) {
        progress.round = ++rounds;
        progress.held = true;
        progress.deadline = context.env().nanos() + nanos;
    }

    public void respond(Resident sender, Envelope envelope, Body.Response response) {
        router.learn(response.receiver(), response.place());
        ReceiverQueue queue = sender.outbox.queueFor(response.receiver());
        Transmission progress = queue == null ? null : Transmission.of(queue);
        if (progress == null || response.seq() < progress.queue.seq(0)) {
            return;
        }
        age(progress);
        progress.receiverUnknown = response.verdict() == Body.Verdict.NO_SUCH_AGENT;
        switch (response.verdict()) {
            case SAVED -> acknowledged(progress, envelope);
            case GAP -> {
                if (response.detail() == progress.round) {
                    rewind(progress);
                }
            }
            case DOUBT -> {
                hold(progress, progress.patience());
                context.propose(new DepotRecord.Accept(envelope));
            }
            case FULL -> refused(progress);
            case NO_SUCH_AGENT -> hold(progress, progress.patience() / 4);
            case RETIRED, NAME_TAKEN, BAD_SPAWN -> context.propose(new DepotRecord.Accept(envelope));
        }
    }

    /** A popular mailbox has thousands of senders, whose repeats at a fixed pace would keep its depot from emptying it. */
    private void refused(Transmission progress) {
        if (!progress.held) {
            long most = FULL_WAIT_NANOS << Math.min(progress.refusals++, MOST_FULL_DOUBLINGS);
            hold(progress, context.env().random().nextLong(most / 2, most));
        }
    }

    private void acknowledged(Transmission progress, Envelope envelope) {
        progress.acknowledged(context.env().nanos());
        if (progress.transmitted < progress.queue.settled() + progress.queue.size()) {
            context.propose(new DepotRecord.Accept(envelope));
        } else {
            context.proposeLazily(new DepotRecord.Accept(envelope));
        }
    }

    public void vouched(ReceiverQueue queue, long seq, long sweeps) {
        Transmission progress = Transmission.of(queue);
        if (progress != null) {
            progress.vouchedSeq = seq;
            progress.vouchedSweeps = sweeps;
            rewind(progress);
        }
    }

    /** Whatever went to another group's last leader may be lost, and any envelope may have passed through it. */
    public void leaderChanged() {
        unsettledTicks = Transmission.NEWS_NANOS / GroupContext.TICK_NANOS;
        long now = context.env().nanos();
        for (Transmission progress : watched) {
            if (!progress.receiverUnknown) {
                // A failed server changes many leaders in a row, and a repeat for each would swamp their successors.
                progress.deadline = progress.earlyRepeats == 0 ? now : progress.deadline;
                progress.earlyRepeats = 2;
            }
        }
    }

    public void tick() {
        long now = context.env().nanos();
        unsettledTicks--;
        int resends = 0;
        for (int checks = Math.min(watched.size(), CHECKS_PER_TICK);
                checks > 0 && resends < RESENDS_PER_TICK;
                checks--) {
            Transmission progress = watched.remove();
            if (progress.done || progress.sender.session == null) {
                age(progress);
                continue;
            }
            watched.add(progress);
            if (now - progress.deadline >= 0) {
                progress.deadlinePassed();
                resends++;
                if (progress.timeouts > 2) {
                    age(progress);
                }
                rewind(progress);
            }
        }
    }

    /** Deep queues make all work dearer, so load is held back early. Once {@code holding}, it waits for some room. */
    public boolean overloaded(boolean holding) {
        return fresh > (holding ? OVERLOAD_FRESH * 3 / 4 : OVERLOAD_FRESH) || watched.size() > OVERLOAD_STRANDS;
    }
}
