package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.flow.DelayWindow;

/**
 * How hard a kind of move may press on its receivers. The delay that is allowed grows with the path's own, or a long
 * line or an uneven machine would be taken for a queue, and keep the window at its least.
 */
enum MovePace {
    /**
     * Agents without a host answer nobody, so others may wait a little for them. Their callers cause much of that wait,
     * and holding the rescue back would not shorten it.
     */
    RESCUE(2.0, 100_000_000, 256, 10_000_000),
    /** Agents without a host that have nothing to do. It allows a shorter queue than timers do, so it yields to them. */
    IDLE_RESCUE(1.25, 10_000_000, 32, 10_000_000),
    /** A draining host still runs its agents. */
    DRAIN(1.25, 2_000_000, 24, 50_000_000),
    /** A drain that is behind its schedule. Ordinary jitter keeps the gentler window too small for tens of thousands. */
    LATE_DRAIN(1.5, 30_000_000, 24, 10_000_000),
    /** Nobody waits for it. */
    RETURN(1.1, 1_000_000, 16, 50_000_000);

    final int leastMoves;
    /** The least time over which a mean delay is taken. The window doubles after four of those, at best. */
    final long sampleNanos;

    private final double stretch;
    private final long queueingNanos;

    MovePace(double stretch, long queueingNanos, int leastMoves, long sampleNanos) {
        this.stretch = stretch;
        this.queueingNanos = queueingNanos;
        this.leastMoves = leastMoves;
        this.sampleNanos = sampleNanos;
    }

    /** The pace that takes over while the moves are behind their schedule. */
    MovePace whenLate() {
        return switch (this) {
            case IDLE_RESCUE -> RESCUE;
            case DRAIN -> LATE_DRAIN;
            case RESCUE, LATE_DRAIN, RETURN -> this;
        };
    }

    /** All moves should have begun within this time, at an even rate. */
    long scheduleNanos() {
        return this == IDLE_RESCUE ? 15_000_000_000L : 3_000_000_000L;
    }

    DelayWindow newWindow(long now) {
        return new DelayWindow(stretch, queueingNanos, leastMoves, now);
    }
}
