package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.node.Invariant;

/** Counts things that each count through some coming tick, so that a tick need not look at any of them. */
final class LapsingCount {
    /** A last tick that is always past. */
    static final long NEVER = Long.MIN_VALUE;

    /** A ring, by tick: how many count for the last time then. */
    private final int[] lapsing;

    private long tick;
    private int count;

    LapsingCount(int mostTicksAhead) {
        lapsing = new int[mostTicksAhead + 1];
    }

    int count() {
        return count;
    }

    /** A thing that counted through one tick now counts through another. Either may be past. Gives the new one. */
    long move(long oldLastTick, long newLastTick) {
        add(oldLastTick, -1);
        add(newLastTick, 1);
        return newLastTick;
    }

    private void add(long lastTick, int things) {
        if (lastTick >= tick) {
            Invariant.atMost("ticks until a thing lapses", lastTick - tick, lapsing.length - 1);
            lapsing[slot(lastTick)] += things;
            count += things;
        }
    }

    /** Gives how many have lapsed. */
    int tick() {
        int lapsed = lapsing[slot(tick)];
        lapsing[slot(tick++)] = 0;
        count -= lapsed;
        return lapsed;
    }

    private int slot(long ofTick) {
        return (int) (ofTick % lapsing.length);
    }
}
