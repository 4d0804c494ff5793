package dev.hopmail.core.depot;

import dev.hopmail.core.group.Seat;
import java.util.function.DoubleSupplier;

/**
 * How far a leader spaces out its bursts. Each wakes its followers, its hosts and the disk, whatever it carries. So on a
 * busy machine, many small bursts lose more in waiting for cores than they gain by starting early.
 */
final class Cadence {
    private static final double EASY_LOAD = 0.5;
    private static final double STRETCH_PER_LOAD = 5;
    private static final double MOST_STRETCH = 2.5;
    // From here on a burst's own cost is small beside that of its frames.
    private static final double FULL_FRAMES = 64;
    private static final double SMOOTHING = 0.1;

    private final DoubleSupplier machineLoad;
    private final double burstsPerTick;
    private int frames;
    private double framesPerBurst;
    private double stretch = 1;

    Cadence(DoubleSupplier machineLoad, int batchMicros) {
        this.machineLoad = machineLoad;
        burstsPerTick = Seat.TICK_NANOS / (1000.0 * Math.max(1, batchMicros));
    }

    void count(int more) {
        frames += more;
    }

    void tick() {
        framesPerBurst += (frames / burstsPerTick - framesPerBurst) * SMOOTHING;
        frames = 0;
        // A nearly idle leader is not paced at all.
        double wanted = framesPerBurst < 1 || framesPerBurst >= FULL_FRAMES
                ? 1
                : Math.min(
                        1 + (machineLoad.getAsDouble() - EASY_LOAD) * STRETCH_PER_LOAD, FULL_FRAMES / framesPerBurst);
        stretch += (Math.clamp(wanted, 1, MOST_STRETCH) - stretch) * SMOOTHING;
    }

    /** As a multiple of the usual time between bursts. */
    double stretch() {
        return stretch;
    }
}
