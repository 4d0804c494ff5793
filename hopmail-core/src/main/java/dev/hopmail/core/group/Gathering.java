package dev.hopmail.core.group;

import dev.hopmail.core.node.Tuning;

/**
 * How far apart a leader's links keep their packets of mail, so that frames share them. Up to a rate of packets that costs
 * little, nothing waits. Past it, the gaps grow so as to hold that rate, until they use up the operator's budget. A
 * leader with many links whose thread is full stretches them further, since mail would otherwise wait for seconds. See
 * journal/cadence.md and journal/stretched-gaps.md.
 */
public final class Gathering {
    // Of the budget. A host's answer takes its timers' turns along, so their own gap is half as long again, and seldom
    // ends.
    private static final double DELIVERY_SHARE = 0.24;
    private static final double TIMER_SHARE = 0.36;
    private static final double TRUNK_SHARE = 1 - DELIVERY_SHARE - TIMER_SHARE;

    private static final int BATCHES_IN_A_GAP = 6;
    /** What the default budget comes to. Commands, hops and pings wait for batches too, so a larger budget must not add to it. */
    private static final long MOST_BATCH_NANOS = 3_200_000;

    private static final long REVIEW_NANOS = 200_000_000;
    /** A busy leader's bursts are about this far apart anyway. */
    private static final long LEAST_GAP_NANOS = 2_000_000;

    /** Of its thread's time. Past this, a leader's hosts soon hold their timers back. */
    private static final double FULL = 0.85;

    private static final double MOST_STRETCH = 3;

    // At each review. The whole stretch comes in a second, and goes in eleven.
    private static final double LENGTHENING = 1.25;
    private static final double SHORTENING = 0.98;

    /** Links of one kind. */
    private final class Links {
        private final long mostNanos;
        private long frames;
        private double framesPerSecond;
        private long gapNanos;
        private double stretched = 1;

        Links(double share) {
            mostNanos = (long) (share * tuning.gatherMillis() * 1e6);
        }

        /** A link's packets are then as far apart as its frames are, plus the gap. */
        void review(int links, long elapsedNanos) {
            framesPerSecond += (frames * 1e9 / elapsedNanos - framesPerSecond) / 2;
            frames = 0;
            double nanosForEachPacket = 1e9 / tuning.gatherPackets();
            // A few busy links already have full packets, so longer gaps would save them nothing.
            stretched = links * nanosForEachPacket > mostNanos ? stretch : 1;
            double wanted = links * (stretched * nanosForEachPacket - 1e9 / Math.max(1, framesPerSecond));
            long gap = (long) Math.min(wanted, stretched * mostNanos);
            gapNanos = gap < LEAST_GAP_NANOS ? 0 : gap;
        }
    }

    private final Tuning tuning;
    private final Links uplinks;
    private final Links trunks;
    private long reviewedAt;
    private long busyNanosThen;
    private double stretch = 1;

    public Gathering(Tuning tuning, long now) {
        this.tuning = tuning;
        uplinks = new Links(DELIVERY_SHARE);
        trunks = new Links(TRUNK_SHARE);
        reviewedAt = now;
    }

    /** Counts a letter for a host, and gives the gap that it may wait for. */
    public long delivering() {
        uplinks.frames++;
        return uplinks.gapNanos;
    }

    /** Counts a frame for another group, and gives the gap that it may wait for. */
    long sending() {
        trunks.frames++;
        return trunks.gapNanos;
    }

    /** The gap that its hosts' timers' turns may wait for. */
    public long timerNanos() {
        return (long) (uplinks.gapNanos * TIMER_SHARE / DELIVERY_SHARE);
    }

    /** The gap that frames from other groups may wait for too. */
    public long trunkNanos() {
        return trunks.gapNanos;
    }

    /** The least time between batches that is small beside those gaps. */
    long batchNanos() {
        return Math.min(uplinks.gapNanos / BATCHES_IN_A_GAP, (long) (uplinks.stretched * MOST_BATCH_NANOS));
    }

    boolean reviewDue(long now) {
        return now - reviewedAt >= REVIEW_NANOS;
    }

    /** {@code busyNanos} is as {@code Env.busyNanos}, and {@code strained} as {@link Service#strained}. */
    void review(long now, long busyNanos, boolean strained, int hosts, int groups) {
        boolean full = strained || busyNanos - busyNanosThen > FULL * (now - reviewedAt);
        busyNanosThen = busyNanos;
        double most = Math.clamp((double) Tuning.MOST_GATHER_MILLIS / tuning.gatherMillis(), 1, MOST_STRETCH);
        stretch = Math.clamp(stretch * (full ? LENGTHENING : SHORTENING), 1, most);
        uplinks.review(hosts, now - reviewedAt);
        trunks.review(groups, now - reviewedAt);
        reviewedAt = now;
    }
}
