package dev.hopmail.core.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LongStepsTest {
    private long now;
    private int beats;
    private final LongSteps steps = new LongSteps(() -> now, () -> beats++);

    private void pass(int agents) {
        for (int i = 0; i < agents; i++) {
            now += 4_000;
            steps.progressed();
        }
        steps.tick();
    }

    @Test
    void aPassOfTwoSecondsBeatsAboutTenTimesInEach() {
        pass(500_000);
        assertThat(beats).isBetween(18, 20);
    }

    @Test
    void shortPassesSendNothing() {
        for (int i = 0; i < 100; i++) {
            pass(5_000);
        }
        assertThat(beats).isZero();
    }
}
