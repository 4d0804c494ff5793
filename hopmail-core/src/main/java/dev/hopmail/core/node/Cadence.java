package dev.hopmail.core.node;

import java.util.function.DoubleSupplier;

/**
 * How far a leader or a host spaces out its bursts. Each finds the caches cold and wakes other threads, whatever it
 * carries. So on a busy machine, many small bursts lose more in waiting for cores than they gain by starting early.
 */
public final class Cadence {
    private static final double EASY_LOAD = 0.3;
    private static final double STRETCH_PER_LOAD = 3;
    private static final double MOST_STRETCH = 2.5;
    // From here on a burst's own cost is small beside that of its frames.
    private static final double FULL_FRAMES = 64;
    private static final long REVIEW_NANOS = 10_000_000;
    private static final double SMOOTHING_NANOS = 100e6;

    private final DoubleSupplier machineLoad;
    private final long usualNanos;
    private long reviewedAt;
    private long frames;
    private double framesPerBurst;
    private double stretch = 1;

    public Cadence(DoubleSupplier machineLoad, long usualNanos, long now) {
        this.machineLoad = machineLoad;
        this.usualNanos = usualNanos;
        reviewedAt = now;
    }

    public void count(int more) {
        frames += more;
    }

    /** As {@link Node#paceNanos}. */
    public long paceNanos(long now) {
        if (now - reviewedAt >= REVIEW_NANOS) {
            review(now - reviewedAt);
            reviewedAt = now;
        }
        return (long) (usualNanos * stretch);
    }

    private void review(long passed) {
        double weight = Math.min(1, passed / SMOOTHING_NANOS);
        framesPerBurst += ((double) frames * usualNanos / passed - framesPerBurst) * weight;
        frames = 0;
        // A nearly idle node is not paced at all, and need not pay for reading the load.
        double wanted = framesPerBurst < 1 || framesPerBurst >= FULL_FRAMES
                ? 1
                : Math.min(
                        1 + (machineLoad.getAsDouble() - EASY_LOAD) * STRETCH_PER_LOAD, FULL_FRAMES / framesPerBurst);
        stretch += (Math.clamp(wanted, 1, MOST_STRETCH) - stretch) * weight;
    }
}
