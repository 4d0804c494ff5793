package dev.hopmail.core.depot.leader.host;

import org.agrona.collections.LongArrayQueue;

/**
 * How many bytes of loads may be on their way to a host, until its line has proved wide. TCP alone would fill a thin line's queue,
 * and the seconds that every frame then waited would fail the host.
 *
 * <p>The window never shrinks, since a slow answer may only mean a busy leader, and that must not slow its loads further.
 */
final class LineProbe {
    private static final int FIRST_WINDOW_BYTES = 8 << 10;
    // A quarter of the thinnest line.
    private static final long UNMEASURED_NANOS_PER_BYTE = 500_000;
    private static final long QUEUE_NANOS = 500_000_000;
    private static final long UNANSWERED_NANOS = 15_000_000_000L;

    private final long wideBytes;

    /** Of each unanswered piece: when it left, its size, and all that was on its way then. */
    private final LongArrayQueue unanswered = new LongArrayQueue();

    private long windowBytes = FIRST_WINDOW_BYTES;
    private long bytes;
    private long quickestNanos = UNANSWERED_NANOS;

    /** When even the thinnest line will have carried the unmeasured copies. */
    private long clearNanos;

    LineProbe(int pieceBytes, long nanos) {
        clearNanos = nanos;
        wideBytes = 2L * pieceBytes;
    }

    /** Whether it limits nothing any more. Nor does it if the host does not answer. */
    boolean over(long nanos) {
        if (!unanswered.isEmpty() && nanos - unanswered.peekLong() > UNANSWERED_NANOS) {
            windowBytes = wideBytes;
        }
        return windowBytes >= wideBytes;
    }

    /** The size of the piece that may go now, or 0. */
    int nextBytes() {
        return bytes + windowBytes / 2 <= windowBytes ? (int) (windowBytes / 2) : 0;
    }

    /** Whether a small copy may go whole, though that gets no answer. If so, it is counted. */
    boolean spares(int copyBytes, long nanos) {
        long owedNanos = Math.max(0, clearNanos - nanos) + copyBytes * UNMEASURED_NANOS_PER_BYTE;
        if (owedNanos > FIRST_WINDOW_BYTES * UNMEASURED_NANOS_PER_BYTE) {
            return false;
        }
        clearNanos = nanos + owedNanos;
        return true;
    }

    void sent(int pieceBytes, long nanos) {
        bytes += pieceBytes;
        unanswered.addLong(nanos);
        unanswered.addLong(pieceBytes);
        unanswered.addLong(bytes);
    }

    void answered(long nanos) {
        if (unanswered.isEmpty()) {
            return;
        }
        long tookNanos = Math.max(1, nanos - unanswered.removeLong());
        bytes -= unanswered.removeLong();
        long carried = unanswered.removeLong();
        quickestNanos = Math.min(quickestNanos, tookNanos);
        // At most twice as much, since a shaper lets a first burst through at full speed.
        windowBytes = Math.max(windowBytes, Math.min(2 * carried, carried * (quickestNanos + QUEUE_NANOS) / tookNanos));
    }
}
