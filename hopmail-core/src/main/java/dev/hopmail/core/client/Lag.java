package dev.hopmail.core.client;

/**
 * Tells from the gaps between a client's ticks when its own thread is behind. Its calls are then unwritten and its
 * answers unread, so silence says nothing about a server. See journal/busy-clients.md.
 */
final class Lag {
    private static final long LONGEST_GAP_NANOS = 50_000_000;

    private long dueSince;
    private boolean ticking;
    private boolean wasLate;

    void tickScheduled(long now) {
        dueSince = now;
        ticking = true;
    }

    /** Returns for how long the client has not been listening. */
    long ticked(long now) {
        long late = Math.max(0, now - dueSince - LONGEST_GAP_NANOS);
        wasLate = late > 0;
        ticking = false;
        return late;
    }

    boolean behind(long now) {
        return ticking && (wasLate || now - dueSince > LONGEST_GAP_NANOS);
    }
}
