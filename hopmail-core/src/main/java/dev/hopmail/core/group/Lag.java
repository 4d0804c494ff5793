package dev.hopmail.core.group;

import dev.hopmail.core.flow.Samples;

/** Whether a follower stays behind the other followers because its server is slow. Its group could not do with its vote. */
final class Lag {
    // In intervals.
    private static final int TRAIL = 4;
    private static final int PATIENCE = 25;
    // One that has just started or joined may still be fetching the log, which fills any line.
    private static final int NEWCOMERS_PATIENCE = 600;

    // One that is sent snapshots catches up for a moment with each.
    private static final int WEIGHT = 3;

    private final Samples othersIndexes = new Samples(TRAIL);
    private boolean hasKeptUp;
    private int score;
    private boolean lasting;
    private boolean behind;

    /** Called once in each {@link Succession#INTERVAL_NANOS}, with the last entries that it and the best of the others have synced. */
    void review(long ownIndex, long othersIndex, boolean outclassed) {
        if (othersIndex == 0) {
            // Reports come unevenly over a full line.
            return;
        }
        othersIndexes.add(othersIndex);
        behind = ownIndex < othersIndexes.quantile(0);
        hasKeptUp |= !behind;
        int patience = WEIGHT * (hasKeptUp ? PATIENCE : NEWCOMERS_PATIENCE);
        score = Math.clamp(score + (behind && outclassed ? (long) WEIGHT : -1L), 0, patience);
        lasting = score == patience || (lasting && score > 0);
    }

    /** Whether it has long been behind, and still is. */
    boolean lasting() {
        return lasting && behind;
    }
}
