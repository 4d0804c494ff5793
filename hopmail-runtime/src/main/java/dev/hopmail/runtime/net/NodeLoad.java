package dev.hopmail.runtime.net;

/**
 * How much of a thread one node takes. It is wall time, since a node that waits for a disk holds up its neighbours as much
 * as one that computes. On the node's thread, except for {@link #usualShare}.
 */
final class NodeLoad {
    private static final long LONG_BURST_NANOS = 5_000_000;
    private static final double SMOOTHING_NANOS = 1e9;

    private long busyNanos;
    private long busyAtReview;
    private long reviewedAt;
    private long calmSince;
    private long longestBurst;
    // The longest may be a collector's pause, which is no fault of the node that it falls on.
    private long secondLongestBurst;
    private boolean stalls;
    private double share;
    private volatile double usualShare;

    NodeLoad(long now) {
        reviewedAt = now;
        calmSince = now;
    }

    void burstTook(long nanos) {
        busyNanos += nanos;
        secondLongestBurst = Math.clamp(nanos, secondLongestBurst, longestBurst);
        longestBurst = Math.max(longestBurst, nanos);
    }

    long busySinceReview() {
        return busyNanos - busyAtReview;
    }

    /**
     * Ends a period, of which {@link #share} and {@link #stalls} then speak.
     *
     * @param counted the part of its bursts' time that was not a wait for a core
     * @param mayShare as {@code Node.mayShareThread}
     */
    void review(long now, double counted, boolean mayShare) {
        long period = Math.max(1, now - reviewedAt);
        share = counted * busySinceReview() / period;
        double before = usualShare;
        usualShare = before + (share - before) * Math.min(1, period / SMOOTHING_NANOS);
        stalls = !mayShare || counted * secondLongestBurst > LONG_BURST_NANOS;
        busyAtReview = busyNanos;
        reviewedAt = now;
        longestBurst = 0;
        secondLongestBurst = 0;
        if (stalls) {
            disturbed();
        }
    }

    /** It was in others' way in the last period. */
    void disturbed() {
        calmSince = reviewedAt;
    }

    long calmNanos() {
        return reviewedAt - calmSince;
    }

    long busyNanos() {
        return busyNanos;
    }

    double share() {
        return share;
    }

    /** Over about a second. */
    double usualShare() {
        return usualShare;
    }

    /** Whether it takes long steps, as in a replay or with a large parcel, or says that it may. */
    boolean stalls() {
        return stalls;
    }
}
