package dev.hopmail.core.flow;

import org.jspecify.annotations.Nullable;

/**
 * A window that keeps a queue about as long as a target. It looks only at the least delay of each interval, as CoDel
 * does, since a pause or a burst passes by itself and only a standing queue means overload. See journal/flow-control.md.
 */
public final class DelayWindow {
    private static final long LEAST_INTERVAL_NANOS = 50_000_000;
    private static final long MOST_INTERVAL_NANOS = 500_000_000;
    // With fewer, the least delay is only jitter.
    private static final int LEAST_SAMPLES = 4;
    // Soon after a cut it is near the right size, and doubling would only bring the next.
    private static final long CAUTION_NANOS = 1_000_000_000;
    private static final double CAUTIOUS_GROWTH = 1.125;
    private static final long NO_SAMPLE = Long.MAX_VALUE;

    private final double stretch;
    private final long restingSize;
    private long targetNanos;
    private double gain = 1;
    private long size;
    /** The delay with no queue. */
    private long baseNanos = NO_SAMPLE;

    /** The least delay of recent intervals in which too little was under way to cause any. */
    private long unloadedNanos;

    private boolean loaded;
    private long leastNanos = NO_SAMPLE;
    private int samples;
    private long mostUsed;
    private long mostUnderWay;
    private final SlowPath path = new SlowPath();
    private final Throughput throughput;
    private long reviewAt;
    private int lateIntervals;
    // In the first of the late intervals.
    private long sizeAtFirst;
    private long delayAtFirstNanos;
    private @Nullable Long shrankAt;

    /**
     * Makes a window.
     *
     * @param targetNanos the queueing that it allows on top of the path's own delay
     * @param restingSize where it starts, and sinks back to while it is little used
     */
    public DelayWindow(long targetNanos, long restingSize, long now) {
        this(1, targetNanos, restingSize, now);
    }

    /** One that allows {@code stretch} times the path's own delay, and the target on top. */
    public DelayWindow(double stretch, long targetNanos, long restingSize, long now) {
        this.stretch = stretch;
        this.targetNanos = targetNanos;
        this.restingSize = restingSize;
        this.size = restingSize;
        this.reviewAt = now;
        this.throughput = new Throughput(now);
    }

    public long size() {
        return size;
    }

    /**
     * Soon after a cut it will take only that power of each step. This is for work that sets off more work over the next
     * intervals, with which whole steps make it swing.
     */
    public DelayWindow dampedTo(double gain) {
        this.gain = gain;
        return this;
    }

    /** As {@link Throughput#surging}. */
    boolean surging() {
        return throughput.surging();
    }

    public void setTarget(long nanos) {
        targetNanos = nanos;
    }

    public boolean shrankWithin(long nanos, long now) {
        return shrankAt != null && now - shrankAt < nanos;
    }

    /** Forgets how large it has grown, since that may no longer hold. */
    public void restart() {
        size = Math.min(size, restingSize);
    }

    public void sample(long delayNanos) {
        loaded = true;
        sampleUnloaded(delayNanos);
    }

    /** A delay that is the path's own, or its other users'. Holding back would not shorten it. */
    public void sampleUnloaded(long delayNanos) {
        leastNanos = Math.min(leastNanos, delayNanos);
        samples++;
    }

    /** Notes how much is outstanding. */
    public void used(long amount) {
        mostUsed = Math.max(mostUsed, amount);
    }

    /** Notes all that its source has under way, in the window or not. Only with this can it tell a slower path from a queue. */
    public void underWay(long amount) {
        mostUnderWay = Math.max(mostUnderWay, amount);
    }

    /** Notes work that its source has begun, in the window or not. It needs this too to tell a slower path. */
    public void begun(long amount) {
        throughput.begun(amount);
    }

    /** Resizes it within those bounds, if an interval has ended. A stall brings no samples, and changes nothing. */
    public void review(long now, long least, long most) {
        size = Math.clamp(size, Math.min(least, most), most);
        if (samples == 0 || now - reviewAt < (samples < LEAST_SAMPLES ? MOST_INTERVAL_NANOS : 0)) {
            return;
        }
        baseNanos = Math.min(baseNanos, leastNanos);
        if (!loaded && leastNanos > unloadedNanos) {
            unloadedNanos += (leastNanos - unloadedNanos) / 2;
        } else if (leastNanos < unloadedNanos) {
            // Slowly, or on a jittery path each lucky interval would bring a cut.
            unloadedNanos -= (unloadedNanos - leastNanos) / 16;
        }
        throughput.review(now, mostUsed >= size || leastNanos > allowedNanos() || shrankWithin(CAUTION_NANOS, now));
        followPath();
        long allowedNanos = allowedNanos();
        lateIntervals = loaded && leastNanos > allowedNanos ? lateIntervals + 1 : 0;
        if (lateIntervals == 1) {
            sizeAtFirst = size;
            delayAtFirstNanos = leastNanos;
        }
        // By Little's law, this is the factor that brings the delay to what is allowed.
        double step = (double) allowedNanos / Math.max(1, leastNanos);
        boolean cautious = shrankWithin(CAUTION_NANOS, now);
        boolean damped = cautious && gain < 1 && (step > 0.5 || lateIntervals <= 2);
        double factor = Math.clamp(damped ? Math.pow(step, gain) : step, 0.5, cautious ? CAUTIOUS_GROWTH : 2);
        if (lateIntervals == 0) {
            // Unused, it has proved nothing, and a sudden burst would fill it before any delay could be seen.
            long proved = Math.max(Math.max(restingSize, 2 * mostUsed), size - size / 16);
            size = Math.min((long) (size * Math.max(1, factor)), proved);
        } else if (damped || lateIntervals > 1) {
            size = (long) ((damped ? size : Math.min(size, mostUsed)) * factor);
            shrankAt = now;
        }
        if (lateIntervals > 3 && size <= least) {
            // Holding back has not helped, so the path itself has become longer.
            baseNanos = leastNanos;
            if (throughput.belowUsual() && sizeAtFirst >= 4 * least && withinTwice(leastNanos, delayAtFirstNanos)) {
                // Its own queue would have shrunk with it. From the least, it would take seconds to grow back.
                size = sizeAtFirst;
                shrankAt = null;
            }
        }
        size = Math.clamp(size, Math.min(least, most), most);
        reviewAt = now + Math.clamp(leastNanos, LEAST_INTERVAL_NANOS, MOST_INTERVAL_NANOS);
        samples = 0;
        loaded = false;
        leastNanos = NO_SAMPLE;
        mostUsed = 0;
        mostUnderWay = 0;
    }

    private static boolean withinTwice(long one, long other) {
        return one <= 2 * other && other <= 2 * one;
    }

    private long allowedNanos() {
        return Math.max((long) (stretch * Math.max(baseNanos, unloadedNanos)), path.allowedNanos()) + targetNanos;
    }

    /** Undoes the cuts that a slower path has caused. */
    private void followPath() {
        if (!loaded || mostUnderWay == 0 || leastNanos <= 2 * allowedNanos()) {
            path.near(leastNanos, mostUsed >= size || (loaded && leastNanos > allowedNanos()), throughput.surging());
            return;
        }
        long sizeBefore = path.late(leastNanos, mostUnderWay, size, throughput.belowUsual());
        if (sizeBefore > 0) {
            size = Math.max(size, sizeBefore);
            shrankAt = null;
        }
    }
}
