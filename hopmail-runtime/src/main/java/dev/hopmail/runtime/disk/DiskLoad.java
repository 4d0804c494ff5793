package dev.hopmail.runtime.disk;

/**
 * Judges, from the log's writes, whether the disk has room for snapshots that could wait. A disk may be shared or throttled,
 * so a server's own rate cannot tell alone. See journal/storm.md. Only the log's writer may note anything.
 */
final class DiskLoad {
    private static final double BUSY_BYTES_PER_SECOND = 85e6;
    private static final long BUSY_NANOS = 2_000_000_000;
    private static final long SLOW_WRITE_NANOS = 5_000_000;
    // A disk that is only just too slow seems well as soon as the snapshots have stopped.
    private static final long SATURATED_NANOS = 30_000_000_000L;

    private volatile long busyUntil;
    private volatile long saturatedUntil;
    private long slowNanos;

    DiskLoad(long now) {
        busyUntil = now;
        saturatedUntil = now;
    }

    void writeTook(long nanos) {
        slowNanos += nanos > SLOW_WRITE_NANOS ? nanos : 0;
    }

    /** The writes since the last call have filled a segment. */
    void filled(long bytes, long tookNanos, long now) {
        double bytesPerSecond = bytes * 1e9 / Math.max(1, tookNanos);
        if (bytesPerSecond > BUSY_BYTES_PER_SECOND) {
            busyUntil = now + BUSY_NANOS;
        }
        // Under a lighter log, slow writes are the disk's latency, and fewer snapshots would not shorten them.
        if (bytesPerSecond > DiskTuning.SNAPSHOT_BYTES_PER_SECOND && 2 * slowNanos > tookNanos) {
            saturatedUntil = now + SATURATED_NANOS;
        }
        slowNanos = 0;
    }

    /** Whether the disk may have little to spare. */
    boolean busy(long now) {
        return now - busyUntil < 0 || saturated(now);
    }

    /** Whether the log has lately spent most of its time waiting for the disk. */
    boolean saturated(long now) {
        return now - saturatedUntil < 0;
    }
}
