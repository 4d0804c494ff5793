package dev.hopmail.core.group;

import dev.hopmail.core.node.Tuning;

/**
 * How far apart a leader's links keep their packets of mail, so that frames share them. Up to a rate of packets that costs
 * little, nothing waits. Past it, the usual gaps grow so as to hold that rate, until they use up the operator's budget.
 * {@link GapScale} then shortens or stretches them, by how busy the leader is. See journal/cadence.md.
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

    private static final double MOST_STRETCH = 3;
    /** A leader's load rises as this power of how much shorter its gaps are: by a third when they are halved. */
    private static final double LOAD_POWER = 0.4;

    /** Links of one kind. */
    private final class Links {
        private final long mostNanos;
        private long frames;
        private double framesPerSecond;
        private double stretched = 1;
        private long gapNanos;
        private long unshortenedNanos;

        Links(double share) {
            mostNanos = (long) (share * tuning.gatherMillis() * 1e6);
        }

        long give(long nanos) {
            frames++;
            givenNanos += nanos;
            unshortenedGivenNanos += unshortenedNanos;
            return nanos;
        }

        void review(int links, long elapsedNanos) {
            framesPerSecond += (frames * 1e9 / elapsedNanos - framesPerSecond) / 2;
            frames = 0;
            double nanosForEachPacket = 1e9 / tuning.gatherPackets();
            // A few busy links already have full packets, so longer gaps would save them nothing.
            boolean many = links * nanosForEachPacket > mostNanos;
            stretched = many ? Math.max(1, scale.times()) : 1;
            // A link's packets are then as far apart as its frames are, plus the gap.
            double wanted = links * (stretched * nanosForEachPacket - 1e9 / Math.max(1, framesPerSecond));
            unshortenedNanos = worthwhile(Math.min(wanted, stretched * mostNanos));
            gapNanos = worthwhile(unshortenedNanos * Math.min(1, scale.times()));
        }

        private static long worthwhile(double gap) {
            return gap < LEAST_GAP_NANOS ? 0 : (long) gap;
        }
    }

    private final Tuning tuning;
    private final GapScale scale = new GapScale();
    private final Links uplinks;
    private final Links trunks;
    private long reviewedAt;
    private long busyNanosThen;
    // Sums over the frames since the last review.
    private long givenNanos;
    private long unshortenedGivenNanos;
    private double neededShare = 1;

    public Gathering(Tuning tuning, long now) {
        this.tuning = tuning;
        uplinks = new Links(DELIVERY_SHARE);
        trunks = new Links(TRUNK_SHARE);
        reviewedAt = now;
    }

    /** Counts a letter for a host, and gives the gap that it may wait for. {@code leastNanos} is as in {@code HostFrame.LeastGap}. */
    public long delivering(long leastNanos) {
        return uplinks.give(uplinkNanos(leastNanos));
    }

    /** Counts a frame for another group, and gives the gap that it may wait for. */
    long sending() {
        return trunks.give(trunks.gapNanos);
    }

    /** The gap that such a host's timers' turns may wait for. */
    public long timerNanos(long leastNanos) {
        return (long) (uplinkNanos(leastNanos) * TIMER_SHARE / DELIVERY_SHARE);
    }

    private long uplinkNanos(long leastNanos) {
        return Math.max(uplinks.gapNanos, Math.min(uplinks.unshortenedNanos, leastNanos));
    }

    /** The gap that frames from other groups may wait for too. */
    public long trunkNanos() {
        return trunks.gapNanos;
    }

    /** The least time between batches that is small beside those gaps. */
    long batchNanos() {
        return Math.min(uplinks.gapNanos / BATCHES_IN_A_GAP, (long) (uplinks.stretched * MOST_BATCH_NANOS));
    }

    /** About how much of the leader's work it would still have if it shortened no gap. The rest is spare time. */
    public double neededShare() {
        return neededShare;
    }

    boolean reviewDue(long now) {
        return now - reviewedAt >= REVIEW_NANOS;
    }

    /** {@code busyNanos} is as {@code Env.busyNanos}, and {@code strained} as {@link Service#strained}. */
    void review(long now, long busyNanos, boolean strained, int hosts, int groups) {
        double busy = strained ? 1 : (double) (busyNanos - busyNanosThen) / (now - reviewedAt);
        busyNanosThen = busyNanos;
        double shortened = (givenNanos + 1.0) / (unshortenedGivenNanos + 1.0);
        neededShare = Math.pow(Math.min(1, Math.max(scale.times(), shortened)), LOAD_POWER);
        givenNanos = 0;
        unshortenedGivenNanos = 0;
        // Time that was spare without gaps says nothing of a load that needs them, as after an election or in a surge.
        boolean gaps = uplinks.unshortenedNanos > 0 || trunks.unshortenedNanos > 0;
        scale.review(
                busy,
                gaps ? Math.clamp(tuning.leastGapPercent(), 1, 100) / 100.0 : 1,
                Math.clamp((double) Tuning.MOST_GATHER_MILLIS / tuning.gatherMillis(), 1, MOST_STRETCH));
        uplinks.review(hosts, now - reviewedAt);
        trunks.review(groups, now - reviewedAt);
        reviewedAt = now;
    }
}
