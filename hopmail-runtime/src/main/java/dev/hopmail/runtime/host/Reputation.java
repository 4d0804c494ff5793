package dev.hopmail.runtime.host;

import java.util.function.LongSupplier;

/** Whether a host's handlers have lately been quick enough to run on its own thread. Thread-safe. */
final class Reputation {
    private static final long QUICK_NANOS = 500_000;
    /** One slow run counts for no more, since it may only have met a collection. */
    private static final long MOST_BLAME_NANOS = 10_000_000;
    /** Slow handlers may take one part of the time in so many. */
    private static final int SHARE = 30;

    private static final long LEEWAY_NANOS = 1_000_000_000;
    private static final long LONGEST_BAN_NANOS = 64_000_000_000L;

    private final LongSupplier coreWait;

    // When the slow handlers so far will have been made up for.
    private volatile long clearAt = System.nanoTime();
    private long banNanos = 2 * LEEWAY_NANOS;

    /** {@code coreWait} gives the calling thread's waits for a core since it last asked. */
    Reputation(LongSupplier coreWait) {
        this.coreWait = coreWait;
    }

    boolean good(long now) {
        return clearAt - now < LEEWAY_NANOS;
    }

    /**
     * A slow run is forgiven as much as its thread has waited for a core since the last one. Where cores are short, workers
     * would only wait too, and cost a fifth more.
     */
    void ran(long start, long end) {
        long own = end - start > QUICK_NANOS ? end - start - coreWait.getAsLong() : 0;
        if (own > QUICK_NANOS) {
            blame(end, SHARE * Math.min(own, MOST_BLAME_NANOS));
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
