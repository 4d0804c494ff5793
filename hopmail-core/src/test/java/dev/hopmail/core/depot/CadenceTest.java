package dev.hopmail.core.depot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CadenceTest {
    @ParameterizedTest
    @CsvSource({"0.4, 8, 1", "0.7, 8, 2", "1.0, 8, 2.5", "1.0, 40, 1.6", "1.0, 100, 1", "1.0, 0, 1"})
    void onlySmallBurstsOnABusyMachineAreSpacedOut(double load, int framesPerMilli, double stretch) {
        Cadence cadence = new Cadence(() -> load, 1_000);
        for (int tick = 0; tick < 200; tick++) {
            cadence.count(10 * framesPerMilli);
            cadence.tick();
        }
        assertThat(cadence.stretch()).isCloseTo(stretch, within(0.01));
    }
}
