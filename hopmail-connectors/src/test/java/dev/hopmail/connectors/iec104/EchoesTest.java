package dev.hopmail.connectors.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.PointValue;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EchoesTest {
    private static final int BY_COMMAND = 11;

    private final Echoes echoes = new Echoes();

    private Echoes.Verdict report(int value, boolean timed, int cause, long second) {
        PointValue report = new PointValue("p", value, List.of(), timed ? Instant.ofEpochSecond(second) : null, false);
        return echoes.judge(report, timed, cause, second * 1_000_000_000L);
    }

    @Test
    void aCopyThatIsMinutesLateIsInDoubt() {
        assertThat(report(1, false, Asdu.SPONTANEOUS, 0)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(1, true, Asdu.SPONTANEOUS, 200)).isEqualTo(Echoes.Verdict.DOUBTFUL);
        assertThat(report(1, true, Asdu.SPONTANEOUS, 400)).isEqualTo(Echoes.Verdict.NEW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatAnInterrogationHasPassed(boolean timedFirst) {
        assertThat(report(1, timedFirst, Asdu.SPONTANEOUS, 0)).isEqualTo(Echoes.Verdict.NEW);
        echoes.changedSilently(new PointValue("p", 0, List.of(), null, true));
        assertThat(report(1, !timedFirst, Asdu.SPONTANEOUS, 1)).isEqualTo(Echoes.Verdict.DOUBTFUL);
    }

    @ParameterizedTest
    @CsvSource({"0, DOUBTFUL", "1, DOUBTFUL", "2, NEW"})
    void soIsACopysRepeatUntilTheStationHasHeardOfIt(int beats, Echoes.Verdict due) {
        report(1, true, Asdu.SPONTANEOUS, 0);
        assertThat(report(1, false, Asdu.SPONTANEOUS, 0)).isEqualTo(Echoes.Verdict.ECHO);
        report(0, true, Asdu.SPONTANEOUS, 1);
        IntStream.range(0, beats).forEach(_ -> echoes.stillUp());
        echoes.connected(0);
        assertThat(report(1, false, Asdu.SPONTANEOUS, 2)).isEqualTo(due);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 100})
    void noCopyOfALongBacklogIsNew(int values) {
        IntStream.range(0, 100).forEach(step -> report(step % values, false, Asdu.SPONTANEOUS, 0));

        assertThat(IntStream.range(0, 100).mapToObj(step -> report(step % values, true, Asdu.SPONTANEOUS, 1 + step)))
                .doesNotContain(Echoes.Verdict.NEW);
        assertThat(report(0, true, Asdu.SPONTANEOUS, 102)).isEqualTo(Echoes.Verdict.NEW);
    }

    @Test
    void aNewValueIsNoCopyOfADroppedChange() {
        IntStream.range(0, 100).forEach(step -> report(step, false, Asdu.SPONTANEOUS, 0));

        assertThat(IntStream.range(0, 50).mapToObj(step -> report(1000 + step, true, Asdu.SPONTANEOUS, 1 + step)))
                .containsOnly(Echoes.Verdict.NEW);
    }

    @Test
    void equalValuesAreInDoubtForFiveMinutesAtMost() {
        IntStream.range(0, 1000).forEach(step -> report(step % 2, false, Asdu.SPONTANEOUS, 0));
        IntStream.rangeClosed(1, 300).forEach(step -> report(step % 2, true, Asdu.SPONTANEOUS, step));

        assertThat(report(1, true, Asdu.SPONTANEOUS, 301)).isEqualTo(Echoes.Verdict.NEW);
    }

    @Test
    void noCopyIsNewThoughThereAreTooManyValuesToKeep() {
        IntStream.range(0, 20_000).forEach(step -> report(step, false, Asdu.SPONTANEOUS, 0));

        assertThat(IntStream.range(0, 20_000).mapToObj(step -> report(step, true, Asdu.SPONTANEOUS, 1)))
                .doesNotContain(Echoes.Verdict.NEW);
    }

    /** An open bug. It counts as skipped while it shows, and fails once it does not. */
    @Test
    void norIsOneThatTheBacklogHeldForOverFiveMinutes() {
        IntStream.range(0, 17).forEach(step -> report(step, false, Asdu.SPONTANEOUS, 0));

        assertThat(report(0, true, Asdu.SPONTANEOUS, 301))
                .as("this known issue no longer shows: update this test and docs/known-issues.md")
                .isEqualTo(Echoes.Verdict.NEW);
        Assumptions.abort("known issue: the copy passes for a new change");
    }

    @Test
    void aCopyThatNeverCamePutsNoLaterOneInDoubt() {
        report(1, false, Asdu.SPONTANEOUS, 0);
        assertThat(report(1, false, Asdu.SPONTANEOUS, 100)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(1, true, Asdu.SPONTANEOUS, 100)).isEqualTo(Echoes.Verdict.ECHO);
    }

    @Test
    void anOldChangeThatHadNoCopyPutsNoCommandsResultInDoubt() {
        assertThat(report(1, false, Asdu.SPONTANEOUS, 0)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(0, false, BY_COMMAND, 100)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(1, false, BY_COMMAND, 200)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(0, false, BY_COMMAND, 300)).isEqualTo(Echoes.Verdict.NEW);
        assertThat(report(1, true, BY_COMMAND, 400)).isEqualTo(Echoes.Verdict.NEW);
    }
}
