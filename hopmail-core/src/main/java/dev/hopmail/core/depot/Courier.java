package dev.hopmail.core.depot;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.Seat;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.Strand;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayDeque;

/** Transmits outboxes until their mail is saved: a window at a time, going back to the oldest after any loss. */
final class Courier {
    private static final int WINDOW = 512;
    private static final int WINDOW_BYTES = 4 << 20;
    private static final int RETRY_WINDOW = 16;
    private static final long FULL_WAIT_NANOS = 50_000_000;
    private static final int MOST_FULL_DOUBLINGS = 5;
    private static final int CHECKS_PER_TICK = 4_096;
    private static final int RESENDS_PER_TICK = 512;
    private static final int OVERLOAD_FRESH = 2_500;
    private static final int OVERLOAD_STRANDS = 500_000;

    private final Seat<DepotRecord> seat;
    private final Router router;
    private final ArrayDeque<Progress> watched = new ArrayDeque<>();
    private int rounds;
    private long unsettledTicks = Progress.NEWS_NANOS / Seat.TICK_NANOS;
    // Strands whose first transmission awaits its answer. Those that wait on a dead or full receiver soon stop
    // counting.
    private int fresh;

    Courier(Seat<DepotRecord> seat, Router router) {
        this.seat = seat;
        this.router = router;
    }

    /** Takes over an outbox, after a landing or a change of leader. */
    void adopt(Resident sender) {
        for (Strand strand : sender.outbox.strands()) {
            strand.tracker = null;
            changed(sender, strand);
        }
    }

    void changed(Resident sender, Strand strand) {
        Progress progress = Progress.of(strand);
        if (progress == null) {
            progress = new Progress(sender, strand);
            progress.round = ++rounds;
            progress.earlyRepeats = unsettledTicks > 0 ? 1 : 0;
            strand.tracker = progress;
            watched.add(progress);
            fresh++;
        }
        if (strand.size() == 0) {
            progress.done = true;
            age(progress);
        }
        if (progress.backlogged || strand.backlogged()) {
            progress.backlogged = strand.backlogged();
            tellBacklog(sender, strand);
        }
        transmit(progress);
    }

    /** Tells a host that has just loaded an agent which of its strands are past the soft cap. */
    void loaded(Resident sender) {
        for (Strand strand : sender.outbox.strands()) {
            if (strand.backlogged()) {
                tellBacklog(sender, strand);
            }
        }
    }

    private static void tellBacklog(Resident sender, Strand strand) {
        boolean over = strand.backlogged();
        Seating.tell(
                sender,
                new DepotFrame.Backlog(
                        sender.attachment, strand.receiver(), over ? strand.size() : 0, over ? strand.bytes() : 0));
    }

    private void transmit(Progress progress) {
        Strand strand = progress.strand;
        int next = Math.clamp(progress.transmitted - strand.settled(), 0, strand.size());
        long window = progress.timeouts > 0 ? RETRY_WINDOW : WINDOW;
        if (strand.bytes() > WINDOW_BYTES) {
            window = Math.clamp((long) WINDOW_BYTES * strand.size() / strand.bytes(), 1, window);
        }
        if (next == 0 && !progress.held) {
            progress.deadline = seat.env().nanos() + progress.patience();
        }
        progress.transmitted = strand.settled() + next;
        for (; next < Math.min(strand.size(), window) && !progress.held; next++) {
            progress.transmitted++;
            transmit(progress, next);
        }
    }

    private void transmit(Progress progress, int index) {
        Strand strand = progress.strand;
        Outbox.Outgoing outgoing = strand.get(index);
        Body.Mail mail = new Body.Mail(
                outgoing.letter(),
                index == 0 ? Lanes.NONE : strand.seq(index - 1),
                outgoing.letter().seq() == progress.vouchedSeq ? progress.vouchedSweeps : Lanes.UNVOUCHED,
                progress.round,
                router.placeOf(progress.sender),
                outgoing.spawn());
        if (outgoing.spawn() != null) {
            router.sendHome(Envelope.of(strand.receiver(), 0, mail));
        } else if (!router.send(strand.receiver(), mail, progress.timeouts % 2 == 1)) {
            age(progress);
        }
    }

    /** Mail for a name that does not exist would otherwise keep the letter that creates it outside the window. */
    private void transmitCreation(Progress progress) {
        for (int index = 0; index < progress.strand.size(); index++) {
            if (progress.strand.get(index).spawn() != null) {
                transmit(progress, index);
                return;
            }
        }
    }

    private void age(Progress progress) {
        fresh -= progress.fresh ? 1 : 0;
        progress.fresh = false;
    }

    private void rewind(Progress progress) {
        seat.count(Counter.MESSAGES_RESENT);
        progress.round = ++rounds;
        progress.transmitted = 0;
        progress.held = false;
        if (progress.receiverUnknown) {
            transmitCreation(progress);
        }
        transmit(progress);
    }

    /** Answers to the round so far no longer matter, and nothing more goes out until the wait is over. */
    private void hold(Progress progress, long nanos) {
        progress.round = ++rounds;
        progress.held = true;
        progress.deadline = seat.env().nanos() + nanos;
    }

    void respond(Resident sender, Envelope envelope, Body.Response response) {
        router.learn(response.receiver(), response.place());
        Strand strand = sender.outbox.strand(response.receiver());
        Progress progress = strand == null ? null : Progress.of(strand);
        if (progress == null || response.seq() < progress.strand.seq(0)) {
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
                seat.propose(new DepotRecord.Accept(envelope));
            }
            case FULL -> refused(progress);
            case NO_SUCH_AGENT -> hold(progress, progress.patience() / 4);
            case RETIRED, NAME_TAKEN, BAD_SPAWN -> seat.propose(new DepotRecord.Accept(envelope));
        }
    }

    /** A popular mailbox has thousands of senders, whose repeats at a fixed pace would keep its depot from emptying it. */
    private void refused(Progress progress) {
        if (!progress.held) {
            long most = FULL_WAIT_NANOS << Math.min(progress.refusals++, MOST_FULL_DOUBLINGS);
            hold(progress, seat.env().random().nextLong(most / 2, most));
        }
    }

    private void acknowledged(Progress progress, Envelope envelope) {
        progress.acknowledged(seat.env().nanos());
        if (progress.transmitted < progress.strand.settled() + progress.strand.size()) {
            seat.propose(new DepotRecord.Accept(envelope));
        } else {
            seat.proposeLazily(new DepotRecord.Accept(envelope));
        }
    }

    void vouched(Strand strand, long seq, long sweeps) {
        Progress progress = Progress.of(strand);
        if (progress != null) {
            progress.vouchedSeq = seq;
            progress.vouchedSweeps = sweeps;
            rewind(progress);
        }
    }

    /** Whatever went to another group's last leader may be lost, and any envelope may have passed through it. */
    void leaderChanged() {
        unsettledTicks = Progress.NEWS_NANOS / Seat.TICK_NANOS;
        long now = seat.env().nanos();
        for (Progress progress : watched) {
            if (!progress.receiverUnknown) {
                // A failed server changes many leaders in a row, and a repeat for each would swamp their successors.
                progress.deadline = progress.earlyRepeats == 0 ? now : progress.deadline;
                progress.earlyRepeats = 2;
            }
        }
    }

    void tick() {
        long now = seat.env().nanos();
        unsettledTicks--;
        int resends = 0;
        for (int checks = Math.min(watched.size(), CHECKS_PER_TICK);
                checks > 0 && resends < RESENDS_PER_TICK;
                checks--) {
            Progress progress = watched.remove();
            if (progress.done || progress.sender.duty == null) {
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
    boolean overloaded(boolean holding) {
        return fresh > (holding ? OVERLOAD_FRESH * 3 / 4 : OVERLOAD_FRESH) || watched.size() > OVERLOAD_STRANDS;
    }
}
