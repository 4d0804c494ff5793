package dev.hopmail.core.log;

/** A restore takes its term from the clock, and no run of elections comes near that. */
public final class Terms {
    private static final long LEAP = 1_000_000;

    private Terms() {}

    public static boolean restoredBetween(long earlier, long later) {
        return later - earlier > LEAP;
    }
}
