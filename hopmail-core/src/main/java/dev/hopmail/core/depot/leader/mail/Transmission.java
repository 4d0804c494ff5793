package dev.hopmail.core.depot.leader.mail;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.mail.ReceiverQueue;
import org.jspecify.annotations.Nullable;

/** How far the {@link OutboxSender} has transmitted one strand, and how long it waits for an answer. */
public final class Transmission implements ReceiverQueue.Tracker {
    // Links lose nothing while they last, and a new link or leader brings a resend at once. So silence mostly means
    // overload, which hasty repeats would turn into a collapse.
    private static final long MIN_PATIENCE_NANOS = 1_000_000_000;
    private static final long MAX_PATIENCE_NANOS = 4_000_000_000L;
    // A depot or a home on the way may hear of a new leader this much later, and lose the first repeat too.
    static final long NEWS_NANOS = 200_000_000;

    final Resident sender;
    final ReceiverQueue queue;
    /** Counted like {@link ReceiverQueue#settled}. */
    long transmitted;

    int round;
    int timeouts;
    /** Repeats still owed to a change of leader, which are no timeouts. */
    int earlyRepeats;
    /** The waits that a full mailbox has asked for since it last took anything. */
    int refusals;

    /** Its strand is empty, and will not be used again. */
    boolean done;

    boolean fresh = true;
    long deadline;
    /** The receiver has asked for a wait. */
    boolean held;

    boolean receiverUnknown;
    boolean backlogged;
    long vouchedSeq;
    long vouchedSweeps;

    Transmission(Resident sender, ReceiverQueue queue) {
        this.sender = sender;
        this.queue = queue;
    }

    static @Nullable Transmission of(ReceiverQueue queue) {
        return (Transmission) queue.tracker;
    }

    /** Whether the strand's mail has more than once found no agent of that name. */
    public static boolean awaitsUnknownName(ReceiverQueue queue) {
        Transmission progress = of(queue);
        return progress != null && progress.receiverUnknown && progress.timeouts > 1;
    }

    long patience() {
        return earlyRepeats > 0
                ? NEWS_NANOS
                : Math.min(MIN_PATIENCE_NANOS << Math.min(timeouts, 4), MAX_PATIENCE_NANOS);
    }

    void acknowledged(long now) {
        timeouts = 0;
        earlyRepeats = 0;
        refusals = 0;
        if (!held) {
            deadline = now + patience();
        }
    }

    void deadlinePassed() {
        boolean blameless = earlyRepeats > 0 || (held && !receiverUnknown);
        timeouts = blameless ? 0 : timeouts + 1;
        earlyRepeats = Math.max(0, earlyRepeats - 1);
    }
}
