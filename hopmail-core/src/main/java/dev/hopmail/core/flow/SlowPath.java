package dev.hopmail.core.flow;

/**
 * Tells a path that has become slower from a queue. Far past its target every source halves its window in each round trip,
 * so a queue must shorten. A delay that stays although less is under way is the path's own, unless others' work
 * keeps that queue long. So it is believed only once holding back has cost the source its usual rate. See journal/slower-paths.md.
 */
final class SlowPath {
    private static final int LEAST_INTERVALS = 3;
    // A slow path's delay varies with how work falls into its syncs or stalls.
    private static final double STRETCH = 1.5;

    private long allowedNanos;
    private int intervals;
    private long sizeBefore;
    private long mostUnderWay;
    private long delayThenNanos;

    /** The delay that the path is known to have without any queue, or 0. */
    long allowedNanos() {
        return allowedNanos;
    }

    /**
     * Takes an interval whose least delay was far past the target.
     *
     * @return the window's size before the delay began if that has now proved to be the path's, or else 0
     */
    long late(long delayNanos, long underWay, long size, boolean belowUsualRate) {
        if (intervals++ == 0) {
            sizeBefore = size;
            mostUnderWay = -1;
        }
        if (underWay > mostUnderWay) {
            mostUnderWay = underWay;
            delayThenNanos = delayNanos;
        }
        boolean stays = 3 * underWay <= 2 * mostUnderWay && 10 * delayNanos >= 9 * delayThenNanos;
        if (intervals < LEAST_INTERVALS || !stays || !belowUsualRate) {
            return 0;
        }
        intervals = 0;
        allowedNanos = (long) (STRETCH * delayNanos);
        return sizeBefore;
    }

    /**
     * Takes any other interval. A queue must not hide in the allowance, so that fades whenever there may be one. It is there to keep
     * a source at its usual rate, so it fades quickly for one that is {@code surging} past that.
     */
    void near(long delayNanos, boolean mayBeQueued, boolean surging) {
        intervals = 0;
        if (mayBeQueued && surging) {
            allowedNanos -= allowedNanos / 4;
        } else if (mayBeQueued || 3 * delayNanos < allowedNanos) {
            allowedNanos -= allowedNanos / 16;
        }
    }
}
