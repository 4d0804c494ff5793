package dev.hopmail.core.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CadenceTest {
    @ParameterizedTest
    @CsvSource({"0.25, 8, 1", "0.6, 8, 1.9", "1.0, 8, 2.5", "1.0, 40, 1.6", "1.0, 100, 1", "1.0, 0, 1"})
    void onlySmallBurstsOnABusyMachineAreSpacedOut(double load, int framesPerMilli, double stretch) {
        Cadence cadence = new Cadence(() -> load, 1_000_000, 0);
        long pace = 0;
        for (int milli = 1; milli <= 2_000; milli++) {
            cadence.count(framesPerMilli);
            pace = cadence.paceNanos(milli * 1_000_000L);
        }
        assertThat(pace / 1e6).isCloseTo(stretch, within(0.01));
    }
}
