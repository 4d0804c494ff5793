package dev.hopmail.core.flow;

import java.util.Arrays;

/** The last few measurements of a delay. */
public final class Samples {
    private final long[] ring;
    private int next;
    private int count;

    public Samples(int most) {
        ring = new long[most];
    }

    public void add(long nanos) {
        ring[next] = nanos;
        next = (next + 1) % ring.length;
        count = Math.min(count + 1, ring.length);
    }

    public void clear() {
        next = 0;
        count = 0;
    }

    /** The delay that that share of them do not exceed, or 0 if there are none. */
    public long quantile(double share) {
        return count == 0 ? 0 : sorted()[(int) ((count - 1) * share)];
    }

    public boolean isEmpty() {
        return count == 0;
    }

    private long[] sorted() {
        return Arrays.stream(ring, 0, count).sorted().toArray();
    }
}
