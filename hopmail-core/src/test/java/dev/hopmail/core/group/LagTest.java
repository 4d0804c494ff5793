package dev.hopmail.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A newcomer whose line is full for ten minutes. Each function takes the number of the interval. */
class LagTest {
    private static final int INTERVALS = 3_000;

    private static boolean everWeak(IntUnaryOperator own, IntUnaryOperator others, IntUnaryOperator pieces) {
        Lag lag = new Lag();
        boolean weak = false;
        for (int i = 0; i < INTERVALS; i++) {
            lag.review(own.applyAsInt(i), others.applyAsInt(i), pieces.applyAsInt(i), true, i * Tenure.INTERVAL_NANOS);
            weak |= lag.lasting();
        }
        return weak;
    }

    @Test
    void itIsNotWeakWhileItGainsOnTheLog() {
        assertThat(everWeak(i -> i / 10, _ -> 1_000, _ -> 0)).isFalse();
    }

    @Test
    void itIsNotWeakWhileItsSnapshotComes() {
        assertThat(everWeak(_ -> 0, i -> 1_000 + i, i -> i / 10)).isFalse();
    }

    @Test
    void itIsWeakIfTheLogOutrunsIt() {
        assertThat(everWeak(i -> i, i -> 1_000 + 2 * i, _ -> 0)).isTrue();
    }

    @Test
    void itIsWeakIfItsSnapshotsGetNoFurther() {
        assertThat(everWeak(_ -> 0, i -> 1_000 + i, i -> Math.min(i, 100))).isTrue();
    }
}
