package dev.hopmail.core.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchPaceTest {
    private static final long MILLI = 1_000_000;

    private final BatchPace pace = new BatchPace(1_000);
    private long now;

    private void cutOften(int records, int gapMillis) {
        for (int i = 0; i < 200; i++) {
            now += gapMillis * MILLI;
            pace.cut(now, records);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 125", "12, 1, 500", "24, 8, 125", "24, 1, 1000", "5000, 3, 1000"})
    void readsAreSpacedByTheRateOfRecordsUpToOneForEachBatch(int records, int gapMillis, long micros) {
        cutOften(records, gapMillis);
        assertThat(pace.readNanos()).isCloseTo(micros * 1_000, within(1_000L));
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "4, 1000", "8, 2000", "100, 3000"})
    void slowCommitsSpaceOutBatches(int uncommitted, long micros) {
        cutOften(0, 1);
        assertThat(pace.untilCut(now, uncommitted, 0, 0)).isEqualTo(micros * 1_000);
    }

    @Test
    void aPacedReadThatComesALittleEarlyStillCuts() {
        cutOften(30, 1);
        assertThat(pace.untilCut(now + MILLI * 9 / 10, 1, 0, 0)).isNotPositive();
    }

    @Test
    void aBusyLeaderCutsAtEverySecondRead() {
        cutOften(200, 2);

        assertThat(pace.untilCut(now + MILLI * 11 / 10, 1, 0, 0)).isPositive();
        assertThat(pace.untilCut(now + MILLI * 19 / 10, 1, 0, 0)).isNotPositive();
    }

    @ParameterizedTest
    @CsvSource({"200, 2, true", "200, 1, false", "20, 2, false"})
    void hostsWaitOnlyForABurstThatWillNotCut(int records, int burstsToACut, boolean wait) {
        cutOften(records, 2);
        for (int i = 0; i < burstsToACut; i++) {
            pace.burst();
        }
        pace.cut(now + 2 * MILLI, records);

        assertThat(pace.hostsMayWait()).isEqualTo(wait);
        pace.burst();
        assertThat(pace.hostsMayWait()).isFalse();
    }

    @Test
    void aQuietLeaderOnAClockCutsAtEachTick() {
        BatchPace quiet = new BatchPace(1_000);
        long tick = MILLI * 8 / 10;
        quiet.cut(MILLI, 1);
        assertThat(quiet.untilCut(MILLI + tick, 1, 0, 0)).isPositive();
        assertThat(quiet.untilCut(MILLI + tick, 1, 0, tick)).isNotPositive();
    }
}
