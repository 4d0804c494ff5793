package dev.hopmail.runtime.disk;

import java.time.Duration;

/**
 * Sizes that trade disk space and restart time against the bytes that snapshots cost.
 *
 * @param memberLogBytes the least log of its own after which a member takes a snapshot
 * @param sharedLogBytes the least age, in bytes of the shared log, at which a quiet member's entries are snapshotted
 * @param patience how long after its last snapshot a member is held to those floors, before they are lowered
 */
record DiskTuning(long segmentBytes, long memberLogBytes, long sharedLogBytes, Duration patience) {
    static final DiskTuning DEFAULT = new DiskTuning(32 << 20, 384 << 20, 1_536 << 20, Duration.ofSeconds(10));

    /** Past those floors, the log grows to this many times the snapshots, so they make a ninth of what is written. */
    static final int LOG_TO_STATE = 8;

    /** While a snapshot is written, it takes this fraction of the log's rate. Until it is out, its chunks wait in memory. */
    static final int LOG_TO_SNAPSHOT = 3;

    /** High floors keep a busy member from taking one snapshot after another. A slower one would only replay more. */
    DiskTuning lowered() {
        return new DiskTuning(segmentBytes, memberLogBytes / 96, sharedLogBytes / 12, patience);
    }
}
