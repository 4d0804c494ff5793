package dev.hopmail.core.depot.leader.host;

/**
 * Makes a gap between the retries of an agent that has to leave. It waits for each attempt under way, and those at many
 * devices would otherwise overlap for ever. If something else still keeps it, they all start again together.
 */
final class RetryLull {
    private static final long NANOS = 1_000_000_000;

    // Commands can become urgent one after another, so their retries too must stop.
    private static final long URGENT_NANOS = 10_000_000_000L;

    private boolean retrying;
    private long startNanos;
    private long endNanos;

    RetryLull(long now) {
        endNanos = now;
    }

    /** Whether further retries must wait, given whether any is under way. */
    boolean holds(boolean underWay, long now) {
        if (retrying) {
            endNanos = now + NANOS;
        } else if (endNanos - now <= 0) {
            startNanos = now;
        }
        retrying = underWay;
        return underWay || endNanos - now > 0;
    }

    /** Whether a retry that is near its deadline may still pass. */
    boolean sparesUrgent(long now) {
        return now - startNanos < URGENT_NANOS;
    }
}
