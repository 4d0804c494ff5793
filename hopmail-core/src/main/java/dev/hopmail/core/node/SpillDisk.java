package dev.hopmail.core.node;

import org.jspecify.annotations.Nullable;

/**
 * Disk space for what one member's state would otherwise keep in the heap. It is only a cache: nothing is synced, and nothing
 * outlives the member. Use it through {@code store.SpillFile}. Calls are on the member's thread, and may block.
 */
public interface SpillDisk {
    /** No disk, so everything stays in the heap. */
    SpillDisk NONE = () -> null;

    /**
     * When and how mail spills. No promise rests on these, so the simulator gives each member its own.
     *
     * @param cacheBytes how much mail a depot keeps in the heap before it spills any
     * @param longBytes the footprint under which a queue never spills
     * @param runBytes about how much of a queue is written and read at once
     * @param segmentBytes the least that a segment is filled to
     */
    record Sizes(long cacheBytes, int longBytes, int runBytes, int segmentBytes) {
        public static Sizes withCache(long cacheBytes) {
            return new Sizes(cacheBytes, 4 << 10, 32 << 10, 8 << 20);
        }
    }

    /** One file, which is written once from its start to its end. */
    interface Segment {
        /** Says whether the disk took all of it. */
        boolean write(int position, byte[] bytes, int from, int length);

        /** Says whether it could fill the array. */
        boolean read(int position, byte[] into);

        /** Makes a later read of that range quick, and does not block. */
        default void readAhead(int position, int length) {}

        void delete();
    }

    /** A new, empty segment, or null if the disk refuses. */
    @Nullable
    Segment create();

    /** They may change, as other members of the server come and go. */
    default Sizes sizes() {
        return Sizes.withCache(Long.MAX_VALUE);
    }

    /** The size of the segments of all members of this server. */
    default long usedBytes() {
        return 0;
    }

    /** The part of {@link #usedBytes} that is no mail, and so never drains: homes' history and retired names. */
    default long keptBytes() {
        return 0;
    }

    /**
     * What {@link #usedBytes} may reach if the log and the snapshots, which hold the same mail, are to fit too. It is for holding
     * back new work. No write is refused for it.
     */
    default long quotaBytes() {
        return Long.MAX_VALUE;
    }
}
