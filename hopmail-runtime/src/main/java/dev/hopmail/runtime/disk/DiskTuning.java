package dev.hopmail.runtime.disk;

import java.time.Duration;

/**
 * Sizes that trade disk space and restart time against the bytes that snapshots cost. See journal/disk-roof.md.
 *
 * @param memberLogBytes the least log of its own after which a member takes a snapshot
 * @param sharedLogBytes the least age, in bytes of the shared log, at which a quiet member's entries are snapshotted
 * @param logToState past those floors, the log grows to this many times the snapshots
 * @param patience the least time after its last snapshot for which a member is held to those sizes
 */
record DiskTuning(long segmentBytes, long memberLogBytes, long sharedLogBytes, int logToState, Duration patience) {
    static final DiskTuning DEFAULT = new DiskTuning(32 << 20, 384 << 20, 1_536 << 20, 8, Duration.ofSeconds(10));

    /** While a snapshot is written, it takes this fraction of the log's rate. Until it is out, its chunks wait in memory. */
    static final int LOG_TO_SNAPSHOT = 3;

    /** What a server's snapshots may write, however slow its log is. */
    static final double SNAPSHOT_BYTES_PER_SECOND = 24e6;

    /**
     * The sizes for a member whose last snapshot is that old, on a server with that much state. Large ones spare a busy
     * disk. Once another round of snapshots is within {@link #SNAPSHOT_BYTES_PER_SECOND}, they would only slow a restart,
     * unless the log alone keeps the disk busy.
     */
    DiskTuning after(Duration age, long stateBytes, boolean busyLog) {
        return busyLog || age.compareTo(patience) < 0 || age.toNanos() / 1e9 * SNAPSHOT_BYTES_PER_SECOND < stateBytes
                ? this
                : new DiskTuning(segmentBytes, memberLogBytes / 96, sharedLogBytes / 12, logToState / 4, patience);
    }
}
