package dev.hopmail.core.group;

import dev.hopmail.core.flow.Samples;

/** Whether a follower stays behind the other followers because its server is slow. Its group could not do with its vote. */
final class Lag {
    // In intervals.
    private static final int TRAIL = 4;
    private static final int PATIENCE = 25;
    // One that has just started, joined or been out of touch may still be fetching the log, which fills any line.
    // Its patience counts from when it last came closer.
    private static final int NEWCOMERS_PATIENCE = 600;
    // The first reports after an outage may be as old as its own log.
    private static final int KEEPING_UP = 10;
    private static final long OUTAGE_NANOS = 5_000_000_000L;

    // One that is sent snapshots catches up for a moment with each.
    private static final int WEIGHT = 3;

    private final Samples othersIndexes = new Samples(TRAIL);
    private long reviewedAt;
    private int keptUpFor;
    private boolean hasKeptUp;
    private long leastDistance = Long.MAX_VALUE;
    private int pieces;
    private int score;
    private boolean lasting;
    private boolean behind;

    /** Called once in each {@link Tenure#INTERVAL_NANOS}, with the last entries that it and the best of the others have synced, and {@code ReplicatedLog.mostPieces}. */
    void review(long ownIndex, long othersIndex, int mostPieces, boolean outclassed, long now) {
        if (othersIndex == 0) {
            // Reports come unevenly over a full line.
            return;
        }
        if (now - reviewedAt > OUTAGE_NANOS) {
            keptUpFor = 0;
            hasKeptUp = false;
            leastDistance = Long.MAX_VALUE;
        }
        reviewedAt = now;
        othersIndexes.add(othersIndex);
        behind = ownIndex < othersIndexes.quantile(0);
        keptUpFor = behind ? 0 : Math.min(keptUpFor + 1, KEEPING_UP);
        hasKeptUp |= keptUpFor == KEEPING_UP;
        int patience = WEIGHT * (hasKeptUp ? PATIENCE : NEWCOMERS_PATIENCE);
        score = Math.clamp(score + (behind && outclassed ? (long) WEIGHT : -1L), 0, patience);
        if (!hasKeptUp && (mostPieces > pieces || othersIndex - ownIndex < leastDistance)) {
            leastDistance = othersIndex - ownIndex;
            score = 0;
        }
        pieces = mostPieces;
        lasting = score == patience || (lasting && score > 0);
    }

    /** Called in place of {@link #review} while it leads, when it is behind nobody. */
    void leads(long ownIndex, long now) {
        review(ownIndex, ownIndex, 0, false, now);
    }

    /** Whether it has long been behind, and still is. */
    boolean lasting() {
        return lasting && behind;
    }
}
