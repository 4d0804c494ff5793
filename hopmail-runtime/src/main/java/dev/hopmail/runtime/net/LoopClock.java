package dev.hopmail.runtime.net;

/**
 * Decides whether a server's thread runs by a clock, and not at each packet. Code that has slept runs cold, so a wake-up
 * costs more than the work that it finds. See journal/clocked-loop.md.
 *
 * <p>A few callers who each wait for an answer can look like a crowd, but a clock only slows them. So the clock stays on
 * only while its ticks find several sockets ready, and once they have not, it is not tried again for a while.
 */
final class LoopClock {
    static final long TICK_NANOS = 900_000;

    private static final int LEAST_SOCKETS_A_TICK = 2;
    private static final long WINDOW_NANOS = 32 * TICK_NANOS;
    private static final long RETRY_NANOS = 2_000_000_000;
    private static final int MOST_CREDIT = 8;

    private long windowStart;
    private long retryAt;
    private long sockets;
    // Windows that may yet be poor before it stops, so that a collector's pause does not stop it.
    private int credit;

    LoopClock(long now) {
        windowStart = now;
        retryAt = now;
    }

    /** Called after each poll, with how many sockets were ready. */
    void polled(int ready, long now) {
        sockets += ready;
        if (now - windowStart < WINDOW_NANOS) {
            return;
        }
        if (sockets * TICK_NANOS >= LEAST_SOCKETS_A_TICK * (now - windowStart) && now - retryAt >= 0) {
            credit = Math.min(credit + 1, MOST_CREDIT);
        } else if (credit > 0 && --credit == 0) {
            retryAt = now + RETRY_NANOS;
        }
        windowStart = now;
        sockets = 0;
    }

    /** The time between ticks, or 0 while it is off. */
    long tickNanos() {
        return credit > 0 ? TICK_NANOS : 0;
    }
}
