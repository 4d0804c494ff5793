package dev.hopmail.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.hopmail.bench.agent.BenchLetter;
import org.junit.jupiter.api.Test;

class StageTimesTest {
    @Test
    void aWaitForAHopIsToldFromOtherWaits() {
        assertThat(StageTimes.split(100, new Stamp(90, 103, 110, 0), new Stamp(105, 130, 141, 0)))
                .containsExactly(0, 3, 7, 0, 20, 11);
        assertThat(StageTimes.split(100, new Stamp(150, 153, 160, 0), new Stamp(200, 202, 213, 0)))
                .containsExactly(50, 3, 7, 40, 2, 11);
    }

    @Test
    void theSlowestAreKeptApartFromTheTypical() {
        CheckResults tally = new CheckResults();
        for (int i = 0; i < 1000; i++) {
            StageTimes.add(tally, 2, i < 990 ? new long[] {0, 1, 20, 0, 30, 40} : new long[] {0, 1, 20, 9000, 30, 40});
        }
        assertThat(StageTimes.means(tally, 2, 40, 60))
                .containsExactly(new double[] {0, 1, 20, 0, 30, 40}, within(1e-6));
        assertThat(StageTimes.means(tally, 2, 99, 100)[3]).isCloseTo(9000, within(1e-6));
        assertThat(StageTimes.means(tally, 2, 98, 100)[3]).isCloseTo(4500, within(1e-6));
        assertThat(StageTimes.means(tally, 1, 40, 60)[0]).isNaN();
    }

    @Test
    void aLateMessageCountsWhereItLostMostTime() {
        CheckResults tally = new CheckResults();
        Stamp sent = new Stamp(0, 0, 0, 17);
        Stamp applied = new Stamp(0, 0, 0, 300);
        Lateness.add(tally, 7_500_000, new long[] {0, 1, 2, 0, 900, 4}, sent, applied);
        Lateness.add(tally, 3_000_000, new long[] {0, 1, 900, 0, 3, 4}, sent, applied);
        assertThat(Lateness.all(tally))
                .containsExactly(
                        new Lateness(3, 17, Stage.SENDER_COMMITS, BenchLetter.TIMED_ONE_IN),
                        new Lateness(7, 300, Stage.DELIVERY, BenchLetter.TIMED_ONE_IN));
    }
}
