package dev.hopmail.runtime.net;

import java.util.concurrent.locks.LockSupport;

/**
 * Spaces out a busy loop's bursts, so that each read, write and wake-up serves many frames. A quiet loop is left to
 * answer at once.
 */
final class Pacer {
    private static final int WINDOW_PACES = 64;

    private long windowStart = System.nanoTime();
    private long lastEnd = windowStart;
    private int bursts;
    private boolean busy;

    /** Called as a burst ends. Timers wait for the next one too, or they would set the pace. */
    void rest(long paceNanos, boolean moreToDo) {
        long now = System.nanoTime();
        bursts++;
        if (now - windowStart > WINDOW_PACES * paceNanos) {
            // Busy means at least half as many bursts as pacing would allow.
            busy = bursts * paceNanos * 2 > now - windowStart;
            windowStart = now;
            bursts = 0;
        }
        long sleep = moreToDo ? 0 : lastEnd + paceNanos - now;
        // A sleep overshoots by the kernel's timer slack, so a very short one is not worth it.
        if (busy && sleep > paceNanos / 5) {
            LockSupport.parkNanos(sleep);
            now = System.nanoTime();
        }
        lastEnd = now;
    }
}
