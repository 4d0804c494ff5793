package dev.hopmail.runtime.host;

/** Whether a host's handlers have lately been quick enough to run on its own thread. Thread-safe. */
final class Reputation {
    private static final long QUICK_NANOS = 500_000;
    /** One slow run counts for no more, since it may only have met a collection or lost its core. */
    private static final long MOST_BLAME_NANOS = 10_000_000;
    /** Slow handlers may take one part of the time in so many. */
    private static final int SHARE = 30;

    private static final long LEEWAY_NANOS = 1_000_000_000;
    private static final long LONGEST_BAN_NANOS = 64_000_000_000L;

    // When the slow handlers so far will have been made up for.
    private volatile long clearAt = System.nanoTime();
    private long banNanos = 2 * LEEWAY_NANOS;

    boolean good(long now) {
        return clearAt - now < LEEWAY_NANOS;
    }

    void ran(long start, long end) {
        if (end - start > QUICK_NANOS) {
            blame(end, SHARE * Math.min(end - start, MOST_BLAME_NANOS));
        }
    }

    /** A handler held up the host's thread until another took over. Each time, trust takes longer to return. */
    synchronized void blocked(long now) {
        banNanos = Math.min(2 * banNanos, LONGEST_BAN_NANOS);
        blame(now, banNanos);
    }

    private synchronized void blame(long now, long nanos) {
        clearAt = now + Math.min(Math.max(0, clearAt - now) + nanos, banNanos);
    }
}
