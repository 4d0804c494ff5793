package dev.hopmail.core.log;

/**
 * How one member divides its share of the heap that its server keeps for log entries. A step that does not fit in it must
 * lease its bytes from the server's pool, so the sum is bounded however many groups the server has.
 */
record LogShare(long bytes) {
    private static final long LARGE_BYTES = 4 << 20;
    private static final long LEAST_WINDOW_BYTES = 16 << 10;

    /** For synced entries. */
    long cacheBytes() {
        return bytes / 3;
    }

    /** For arrays that wait to be used again. */
    long spareBytes() {
        return bytes / 6;
    }

    /** For entries on their way to its disk. A quarter, since an entry's array can take twice its length. */
    long windowBytes() {
        return Math.max(LEAST_WINDOW_BYTES, bytes / 4);
    }

    /** How much to send or read in one step. */
    int stepBytes(int usual) {
        return (int) Math.min(usual, windowBytes() / 2);
    }

    /** Whether a step needs a {@link LargeStep}'s lease. */
    boolean isLarge(long stepBytes) {
        return stepBytes > Math.min(LARGE_BYTES, windowBytes());
    }
}
