package dev.hopmail.core.depot.leader.effect;

/**
 * Makes a gap between the retries of an agent that has to leave. It waits for each attempt under way, and those at many
 * devices would otherwise overlap for ever. If something else still keeps it, they all start again together.
 */
final class RetryLull {
    private static final long NANOS = 1_000_000_000;

    private boolean retrying;
    private long endNanos;

    RetryLull(long now) {
        endNanos = now;
    }

    /** Whether further retries must wait, given whether any is under way. */
    boolean holds(boolean underWay, long now) {
        if (retrying) {
            endNanos = now + NANOS;
        }
        retrying = underWay;
        return underWay || endNanos - now > 0;
    }
}
