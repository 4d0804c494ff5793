package dev.hopmail.runtime.disk;

/**
 * Sizes that trade disk space and restart time against the bytes that snapshots cost.
 *
 * @param memberLogBytes the least log of its own after which a member takes a snapshot
 * @param sharedLogBytes the least age, in bytes of the shared log, at which a quiet member's entries are snapshotted
 */
record DiskTuning(long segmentBytes, long memberLogBytes, long sharedLogBytes) {
    static final DiskTuning DEFAULT = new DiskTuning(32 << 20, 128 << 20, 512 << 20);

    /** Past those floors, the log grows to this many times the snapshots, so they make a quarter of what is written. */
    static final int LOG_TO_SNAPSHOT = 3;
}
