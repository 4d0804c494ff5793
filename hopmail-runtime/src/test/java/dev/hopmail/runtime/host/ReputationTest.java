package dev.hopmail.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReputationTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @CsvSource({"0, false", "2, false", "8, true"})
    void runsOfEightMillisecondsCountOnlyAsFarAsTheyHadACore(long waitedMillis, boolean good) {
        Reputation reputation = new Reputation(() -> waitedMillis * MILLI);
        long now = System.nanoTime();
        for (int run = 0; run < 100; run++, now += 20 * MILLI) {
            reputation.ran(now, now + 8 * MILLI);
        }

        assertThat(reputation.good(now)).isEqualTo(good);
    }
}
