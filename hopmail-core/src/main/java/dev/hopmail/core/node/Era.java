package dev.hopmail.core.node;

import java.util.random.RandomGenerator;

/**
 * One life of a cluster, which never goes back in time. A restore begins a higher one.
 *
 * @param number about the time at which it began, in milliseconds since 1970, or 0 for none
 * @param restored whether a restore began it
 */
public record Era(long number, boolean restored) {
    /** Of a process that has met none yet, and of data from a release that had none. */
    public static final Era NONE = new Era(0, false);

    /** The number of a new cluster's era, unless it is given one from the clock. */
    public static final long FIRST = 1;

    // So that two restores which follow the same era under wrong clocks still differ.
    private static final int SPREAD = 60_000;

    /** The number of a new era. It is above {@code highest} whatever the wall clock says. */
    public static long after(long highest, long nowMicros, RandomGenerator random) {
        long now = nowMicros / 1000;
        return now > highest ? now : highest + 1 + random.nextInt(SPREAD);
    }

    public boolean none() {
        return number == 0;
    }
}
