package dev.hopmail.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Makes a {@link FileStorage} misbehave, for tests. Inert until one of its methods is called, from any thread. */
public final class DiskFaults {
    private record BadSector(Path name, long position) {}

    private final List<BadSector> badSectors = new CopyOnWriteArrayList<>();
    private final AtomicInteger syncsToFail = new AtomicInteger();
    private final AtomicInteger stepsToPowerCut = new AtomicInteger(-1);
    private volatile long freeBytes = Long.MAX_VALUE;
    private volatile long syncDelayNanos;
    private volatile boolean full;
    private volatile boolean rebooted;
    private @Nullable UnsyncedRenames renames;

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
    public synchronized void cutPower() {
        stepsToPowerCut.set(0);
        if (renames != null) {
            renames.undo();
        }
    }

    /** Has the storage open as if its machine had just started, with nothing in memory from earlier processes. */
    public void reboot() {
        rebooted = true;
    }

    boolean rebooted() {
        return rebooted;
    }

    /** From now on, a power cut also undoes the renames whose folder has not been synced. */
    public synchronized void trackRenames() {
        renames = new UnsyncedRenames();
    }

    /** Cuts the power just before the write, sync, rename or deletion of that number, counting from 1. */
    void cutPowerAfter(int steps) {
        stepsToPowerCut.set(steps);
    }

    boolean powerIsCut() {
        return stepsToPowerCut.get() == 0;
    }

    /** Makes every read of that byte of a file fail, as a bad sector does. */
    void makeUnreadable(Path file, long position) {
        badSectors.add(new BadSector(file.getFileName(), position));
    }

    void beforeRead(Path file, long position, long bytes) throws IOException {
        for (BadSector bad : badSectors) {
            if (bad.name.equals(file.getFileName()) && position <= bad.position && bad.position < position + bytes) {
                throw new IOException("Input/output error (injected)");
            }
        }
    }

    void beforeChange() throws IOException {
        int steps = stepsToPowerCut.getAndUpdate(left -> left > 0 ? left - 1 : left);
        if (steps == 1) {
            cutPower();
        }
        requirePower();
    }

    private void requirePower() throws IOException {
        if (powerIsCut()) {
            throw new IOException("the power is cut (injected)");
        }
    }

    synchronized void rename(Path from, Path to) throws IOException {
        beforeChange();
        if (renames != null) {
            renames.move(from, to);
        } else {
            Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    synchronized void afterSync(Path path) throws IOException {
        // A cut during the sync has undone the renames that its caller would take for durable.
        requirePower();
        if (renames != null) {
            renames.synced(path);
        }
    }

    void beforeWrite() throws IOException {
        beforeChange();
        beforeSpill();
    }

    /** A power cut is nothing to a file that no later process reads. */
    void beforeSpill() throws IOException {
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

    /** Has the disk report at most that much room. Writes are not refused for it. */
    public void reportFree(long bytes) {
        freeBytes = bytes;
    }

    long freeBytes() {
        return freeBytes;
    }
}
