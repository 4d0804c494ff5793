package dev.hopmail.core.group;

import java.util.function.LongSupplier;

/**
 * Keeps a leader heard during one long step. A pass over half a million agents outlasts its followers' patience, and each
 * successor would begin the same pass and be deposed in turn. A leader that is stuck makes no progress, and stays silent.
 */
final class LongSteps {
    private static final int ITEMS_A_LOOK = 1_024;
    private static final long BEAT_NANOS = 100_000_000;

    private final LongSupplier clock;
    private final Runnable beat;
    private long heardAt;
    private int items;

    LongSteps(LongSupplier clock, Runnable beat) {
        this.clock = clock;
        this.beat = beat;
        this.heardAt = clock.getAsLong();
    }

    /** While ticks come, the log sends its own heartbeats. */
    void tick() {
        heardAt = clock.getAsLong();
    }

    void progressed() {
        if (++items % ITEMS_A_LOOK == 0 && clock.getAsLong() - heardAt >= BEAT_NANOS) {
            heardAt = clock.getAsLong();
            beat.run();
        }
    }
}
