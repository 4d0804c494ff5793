package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PatienceTest {
    private final Patience patience = new Patience(LogTuning.DEFAULT);

    @Test
    void punctualHeartbeatsAddNothing() {
        patience.paused(150, 0);
        assertThat(patience.extraMillis(0)).isZero();
    }

    @Test
    void aMembersOwnSuspensionAddsNothingThoughItsStallDoes() {
        patience.stoodStill(10_000, 0);
        assertThat(patience.extraMillis(0)).isZero();
        patience.stoodStill(3_000, 0);
        assertThat(patience.extraMillis(0)).isEqualTo(975);
    }

    @Test
    void aPauseRaisesTheWaitWithinACapAndIsForgotten() {
        patience.paused(300, 0);
        assertThat(patience.extraMillis(0)).isEqualTo(400);
        patience.paused(60_000, 1_000);
        assertThat(patience.extraMillis(1_000)).isEqualTo(975);
        assertThat(patience.extraMillis(120_000)).isZero();
    }
}
