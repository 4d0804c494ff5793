package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Makes a {@link FileStorage} misbehave, for tests. Inert until one of its methods is called, from any thread. */
public final class DiskFaults {
    private final AtomicInteger syncsToFail = new AtomicInteger();
    private final AtomicInteger stepsToPowerCut = new AtomicInteger(-1);
    private volatile long syncDelayNanos;
    private volatile boolean full;

    /** Adds this much to every sync. */
    public void delaySyncs(Duration delay) {
        syncDelayNanos = delay.toNanos();
    }

    /** Fails the next syncs. */
    public void failSyncs(int count) {
        syncsToFail.set(count);
    }

    /** While set, every write fails as on a full disk. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /**
     * Lets nothing more reach the disk. Log writes stay in this process's memory until the moment of their sync, so all
     * that is unsynced is gone once the process is killed.
     */
    public void cutPower() {
        cutPowerAfter(0);
    }

    /** Cuts the power after that many more writes, syncs, renames and deletions. */
    void cutPowerAfter(int steps) {
        stepsToPowerCut.set(steps);
    }

    boolean powerIsCut() {
        return stepsToPowerCut.get() == 0;
    }

    void beforeChange() throws IOException {
        if (stepsToPowerCut.getAndUpdate(steps -> steps > 0 ? steps - 1 : steps) == 0) {
            throw new IOException("the power is cut (injected)");
        }
    }

    void beforeWrite() throws IOException {
        beforeChange();
        if (full) {
            throw new IOException("No space left on device (injected)");
        }
    }

    void beforeSync() throws IOException {
        long start = System.nanoTime();
        for (long left = syncDelayNanos; left > 0; left = syncDelayNanos - (System.nanoTime() - start)) {
            LockSupport.parkNanos(Math.min(left, 10_000_000));
        }
        beforeChange();
        if (syncsToFail.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            throw new IOException("Input/output error (injected)");
        }
    }
}
