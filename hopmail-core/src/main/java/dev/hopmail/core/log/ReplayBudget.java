package dev.hopmail.core.log;

/**
 * One thread's time, which all of a server's replays share. Otherwise a server that comes back replays every group at
 * once, on the cores and the disk that carry the mail. Thread-safe.
 */
public final class ReplayBudget {
    // A member that is resting may be elected, and then everybody waits for it.
    private static final long LONGEST_REST_NANOS = 100_000_000;

    private boolean used;
    private long freeAt;

    synchronized void charge(long startNanos, long endNanos) {
        freeAt = endNanos + restNanos(startNanos);
        used = true;
    }

    /** For how long it is overdrawn. */
    synchronized long restNanos(long now) {
        return used ? Math.clamp(freeAt - now, 0, LONGEST_REST_NANOS) : 0;
    }
}
