package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class LoopClockTest {
    private final LoopClock clock = new LoopClock(0);
    private long now;

    /** The share of so many ticks' time for which the clock was on. */
    private double run(int ticks, IntSupplier sockets) {
        int clocked = 0;
        for (int i = 0; i < ticks; i++) {
            now += LoopClock.TICK_NANOS;
            clock.polled(sockets.getAsInt(), now);
            clocked += clock.tickNanos() > 0 ? 1 : 0;
        }
        return (double) clocked / ticks;
    }

    @Test
    void itRunsOnlyWhileThereIsACrowd() {
        assertThat(run(10_000, () -> 1)).isZero();
        assertThat(run(10_000, () -> 6)).isGreaterThan(0.99);
        assertThat(run(10_000, () -> 1)).isLessThan(0.03);
    }

    @Test
    void aLoneCallerWhomItOnlySlowsIsSeldomClocked() {
        assertThat(run(100_000, () -> clock.tickNanos() > 0 ? 1 : 6)).isLessThan(0.02);
    }

    @Test
    void aPauseDoesNotStopIt() {
        run(1_000, () -> 6);
        now += 300_000_000;
        assertThat(run(1_000, () -> 6)).isEqualTo(1);
    }
}
