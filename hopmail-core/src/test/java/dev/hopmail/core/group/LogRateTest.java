package dev.hopmail.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogRateTest {
    private static final int TICKS_A_SECOND = (int) (1_000_000_000 / GroupContext.TICK_NANOS);

    private final LogRate rate = new LogRate();

    private boolean heavyAfterTwoSecondsAt(int bytesPerSecond) {
        for (int tick = 0; tick < 2 * TICKS_A_SECOND; tick++) {
            rate.applied(bytesPerSecond / TICKS_A_SECOND);
            rate.tick();
        }
        return rate.heavy();
    }

    @Test
    void aLogIsHeavyOnlyWhileItIsWellAboveTheFleetsRate() {
        assertThat(heavyAfterTwoSecondsAt(7_000_000)).isFalse();
        assertThat(heavyAfterTwoSecondsAt(17_000_000)).isTrue();
        assertThat(heavyAfterTwoSecondsAt(7_000_000)).isFalse();
    }
}
