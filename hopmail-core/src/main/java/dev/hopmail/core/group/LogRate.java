package dev.hopmail.core.group;

/** How fast a member has lately applied its log. */
final class LogRate {
    /** About twice what a depot of the whole fleet writes. See journal/clocked-loop.md. */
    private static final long HEAVY_BYTES_PER_SECOND = 12_000_000;

    private static final int SMOOTHING_TICKS = 64;

    private long recentBytes;

    void applied(int bytes) {
        recentBytes += bytes;
    }

    void tick() {
        recentBytes -= recentBytes / SMOOTHING_TICKS;
    }

    /** Whether applying it would hold up a shared thread's other members in every round. */
    boolean heavy() {
        return recentBytes > HEAVY_BYTES_PER_SECOND * SMOOTHING_TICKS * GroupContext.TICK_NANOS / 1_000_000_000;
    }
}
