package dev.hopmail.runtime.disk;

import java.util.concurrent.TimeUnit;

/**
 * Whether a member wants a fresh snapshot for a backup. A backup asks again and again before it reads, and gets at most one,
 * or it would lose the snapshot that it had been offered.
 */
final class Renewal {
    // The cut waits meanwhile, and all that any group logs until then must be copied too.
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(2);
    // Longer than a backup takes to try every other member.
    private static final long OFFER_NANOS = TimeUnit.MINUTES.toNanos(2);

    private long wantedUntil = System.nanoTime();
    private long offeredUntil = wantedUntil;

    void offer(boolean stale) {
        long now = System.nanoTime();
        if (stale && now - offeredUntil >= 0) {
            wantedUntil = now + TURN_NANOS;
        }
        offeredUntil = now + OFFER_NANOS;
    }

    boolean wanted() {
        return System.nanoTime() - wantedUntil < 0;
    }

    void snapshotBegun() {
        wantedUntil = System.nanoTime();
    }

    void snapshotRead() {
        offeredUntil = System.nanoTime();
    }
}
