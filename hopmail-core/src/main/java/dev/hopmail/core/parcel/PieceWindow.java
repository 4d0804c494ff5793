package dev.hopmail.core.parcel;

import org.agrona.collections.LongArrayQueue;

/**
 * How many pieces of one large copy may be unanswered. It doubles in each round trip while answers come about as soon as
 * the quickest did, and shrinks once pieces queue, since mail then waits behind them.
 */
public final class PieceWindow {
    private static final long QUEUE_NANOS = 10_000_000;
    // A slower path varies more, since it has busy threads and disks on it. That is no queue of pieces.
    private static final long MOST_JITTER_NANOS = 40_000_000;
    private static final int MOST_PIECES = 32;

    private final int least;
    private final LongArrayQueue sentNanos = new LongArrayQueue();
    private int size;
    private long quickestNanos = Long.MAX_VALUE;

    public PieceWindow(int least) {
        this.least = least;
        this.size = least;
    }

    public boolean open() {
        return sentNanos.size() < size;
    }

    public void sent(long nanos) {
        sentNanos.addLong(nanos);
    }

    /** The oldest unanswered piece has arrived. */
    public void answered(long nanos) {
        if (!sentNanos.isEmpty()) {
            long took = nanos - sentNanos.removeLong();
            quickestNanos = Math.min(quickestNanos, took);
            long allowedNanos = quickestNanos + Math.min(2 * quickestNanos, MOST_JITTER_NANOS) + QUEUE_NANOS;
            size = Math.clamp(size + (took <= allowedNanos ? 1L : -1L), least, MOST_PIECES);
        }
    }

    /** The unanswered pieces are lost. */
    public void restart() {
        sentNanos.clear();
        size = least;
        quickestNanos = Long.MAX_VALUE;
    }
}
