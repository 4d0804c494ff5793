package dev.hopmail.core.client;

/**
 * Decides when an unanswered call is asked after. Links lose nothing while they last, so waiting mostly means a queue,
 * which repeats would only lengthen. But a call can be lost beyond its link, between a home and a depot.
 */
final class RepeatPolicy {
    static final long MIN_PATIENCE_NANOS = 125_000_000;

    private static final long MAX_PATIENCE_NANOS = 2_000_000_000;
    private static final long SCOUT_GAP_NANOS = 20_000_000;
    /** The whole client asks after 500 calls a second, or 250 at once. */
    private static final long ASK_NANOS = 2_000_000;

    private static final long BURST_NANOS = 250 * ASK_NANOS;

    private long usualNanos;
    private long spentUntil;

    RepeatPolicy(long now) {
        spentUntil = now - BURST_NANOS;
    }

    void answeredIn(long nanos) {
        usualNanos += (Math.min(nanos, MAX_PATIENCE_NANOS) - usualNanos) / 64;
    }

    long patienceNanos(Attempt call) {
        return backedOff(Math.max(MIN_PATIENCE_NANOS, 4 * usualNanos), call);
    }

    /** Half as long again for each wait so far. */
    static long backedOff(long nanos, Attempt call) {
        for (int wait = 0; wait < call.waits && nanos < MAX_PATIENCE_NANOS; wait++) {
            nanos += nanos / 2;
        }
        return Math.min(nanos, MAX_PATIENCE_NANOS);
    }

    /** A call that no later one has overtaken is probably in a queue, so only a few such scout for a dead leader. */
    boolean mayAskAfter(Attempt call, Lines.Line line, long now) {
        if (line.answeredSerial >= call.askedSerial) {
            return spend(now);
        }
        if (now - line.scoutedAt < SCOUT_GAP_NANOS) {
            return false;
        }
        line.scoutedAt = now;
        return true;
    }

    boolean spend(long now) {
        if (spentUntil - now > 0) {
            return false;
        }
        spentUntil = now - Math.min(now - spentUntil, BURST_NANOS) + ASK_NANOS;
        return true;
    }

    /** The question was answered before the call itself, which was lost, as others may be. So it pays for two more. */
    void foundLost() {
        spentUntil -= 2 * ASK_NANOS;
    }

    /** The question found a lost call or a patient one, and no queue. */
    void refund() {
        spentUntil -= ASK_NANOS;
    }
}
