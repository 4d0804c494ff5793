package dev.hopmail.core.depot.state.compat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.source.Deduplicator;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Until an upgrade is finalised, and in stored logs, a device's events are compared with other hosts' as in 0.6.0. */
class Format7MarksTest implements Deduplicator.Marks {
    private record Verdict(long number, Fate fate) {
        boolean saved() {
            return fate == Fate.SAVED;
        }
    }

    private final Map<String, SourceMark> marks = new LinkedHashMap<>();
    private long clockAhead;
    private long heard;

    @Override
    public @Nullable SourceMark of(String source) {
        return marks.get(source);
    }

    @Override
    public Map<String, SourceMark> atAnyHost(String rest) {
        return marks;
    }

    private List<Verdict> report(String host, int from, int until, String text) {
        return report(true, host, from, until, text);
    }

    private List<Verdict> reportUntimed(String host, int from, int until, String text) {
        return report(false, host, from, until, text);
    }

    private List<Verdict> report(boolean timed, String host, int from, int until, String text) {
        String name = host + "/rtu/r1";
        var call = new AgentRequest.Ingest(name, 0, SourceMark.NONE, "", false, List.of(), true, null);
        Format7Marks source = new Format7Marks(call, this, false);
        List<Verdict> verdicts = new ArrayList<>();
        for (int number = from; number < until; number++) {
            long micros = timed ? (1 + number + clockAhead) * 1_000_000 : SourceLetter.NO_TIME;
            var letter = new SourceLetter(number, micros, Objects.hash(text, micros), Payload.of(text), null);
            Fate fate = source.judge(letter);
            if (fate == null) {
                source.saved(letter);
                heard++;
            }
            verdicts.add(new Verdict(number, Objects.requireNonNullElse(fate, Fate.SAVED)));
        }
        marks.compute(name, (_, _) -> source.mark());
        return verdicts;
    }

    @Test
    void aBacklogThatADeviceReportsToItsStandbyTooTakesEffectOnce() {
        report("host-1", 0, 400, "trip");
        assertThat(report("host-2", 50, 410, "trip"))
                .allMatch(verdict -> verdict.number() < 400 ? mayHaveActed(verdict) : verdict.saved());
        report("host-1", 405, 415, "trip");
        assertThat(report("host-1", 402, 403, "trip")).allMatch(Format7MarksTest::mayHaveActed);
        report("host-3", 100, 101, "trip");
        assertThat(heard).isEqualTo(415);
    }

    @Test
    void devicesThatOnlyShareANameLoseNothing() {
        report("host-1", 0, 100, "trip");
        report("host-2", 0, 1, "close");
        clockAhead = 1;
        report("host-2", 1, 5, "trip");
        clockAhead = 35;
        report("host-3", 50, 60, "close");
        assertThat(heard).isEqualTo(115);
    }

    @Test
    void butEventsThatCouldBeTheOthersForgottenOnesAreRefusedAsUnknown() {
        report("host-1", 0, 100, "trip");
        assertThat(report("host-3", 50, 60, "close")).allMatch(Format7MarksTest::mayHaveActed);
        clockAhead = -5;
        assertThat(report("host-4", 50, 60, "close")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(100);
    }

    @Test
    void soAreTheOthersVeryEventsThoughOneHasDiffered() {
        report("host-1", 0, 100, "trip");
        report("host-2", 0, 1, "close");
        assertThat(report("host-2", 1, 5, "trip")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(101);
    }

    @Test
    void ofTwoDevicesWithNoTimesOnlyTheOneThatLagsIsRefused() {
        reportUntimed("host-1", 0, 100, "trip");
        assertThat(reportUntimed("host-2", 0, 1, "close")).allMatch(Verdict::saved);
        assertRefusedBelow(100, reportUntimed("host-2", 1, 200, "trip"));
        assertRefusedBelow(200, reportUntimed("host-1", 100, 300, "trip"));
        assertRefusedBelow(300, reportUntimed("host-2", 200, 300, "trip"));
        assertThat(heard).isEqualTo(301);
    }

    private static void assertRefusedBelow(long number, List<Verdict> verdicts) {
        assertThat(verdicts).allMatch(verdict -> verdict.number() < number ? mayHaveActed(verdict) : verdict.saved());
    }

    private static boolean mayHaveActed(Verdict verdict) {
        return verdict.fate() == Fate.REPORTED_ELSEWHERE || verdict.fate() == Fate.DOUBTFUL;
    }

    @Test
    void aHostThatComesBackWithOldEventsDoublesNone() {
        report("host-1", 0, 100, "trip");
        report("host-2", 100, 150, "trip");
        report("host-1", 150, 200, "trip");
        assertThat(report("host-2", 150, 155, "trip")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(report("host-3", 50, 51, "trip")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(200);
    }

    @Test
    void norDoesItThoughAnotherDeviceHasThatName() {
        clockAhead = 9_000;
        report("host-4", 0, 300, "close");
        clockAhead = 0;
        report("host-1", 0, 100, "trip");
        report("host-2", 100, 200, "trip");
        assertThat(report("host-1", 140, 145, "trip")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(500);
    }

    @Test
    void eventsWithNoTimeAreNotDoubled() {
        reportUntimed("host-1", 0, 100, "trip");
        assertThat(reportUntimed("host-2", 50, 110, "trip"))
                .allMatch(verdict -> mayHaveActed(verdict) == verdict.number() < 100);
        assertThat(heard).isEqualTo(110);
    }

    @ParameterizedTest
    @CsvSource({"true, 100", "true, 140", "true, 199", "false, 100", "false, 140", "false, 199"})
    void aRestartedCounterDoublesNothingAtItsFirstHost(boolean timed, int repeated) {
        report(timed, "host-1", 0, 100, "first boot");
        clockAhead = 500;
        report(timed, "host-2", 0, 200, "second boot");
        long before = heard;
        assertThat(report(timed, "host-1", repeated, 200, "second boot")).allMatch(Format7MarksTest::mayHaveActed);
        report(timed, "host-1", 200, 201, "second boot");
        assertThat(heard).isEqualTo(before + 1);
    }

    @ParameterizedTest
    @CsvSource({"true, 140", "false, 140", "false, 199"})
    void norAtItsStandby(boolean timed, int repeated) {
        report(timed, "host-1", 0, 100, "first boot");
        clockAhead = 500;
        report(timed, "host-2", 0, 20, "second boot");
        report(timed, "host-1", 20, 200, "second boot");
        long before = heard;
        assertThat(report(timed, "host-2", repeated, 200, "second boot")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(before);
    }

    @Test
    void norDoesOneThatThenGoesBackAndForth() {
        report("host-1", 0, 10, "first boot");
        clockAhead = 500;
        report("host-2", 0, 40, "second boot");
        report("host-1", 40, 45, "second boot");
        report("host-2", 45, 50, "second boot");
        report("host-1", 50, 120, "second boot");
        long before = heard;
        assertThat(report("host-2", 90, 95, "second boot")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(before);
    }

    @Test
    void norDoesOneThatRepeatsTheVeryNextNumberThere() {
        report("host-1", 0, 10, "trip");
        clockAhead = 500;
        report("host-2", 0, 12, "trip");
        assertThat(report("host-1", 10, 12, "trip")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(22);
    }

    @Test
    void norOneThatGoesOnThereWithTheVeryNextNumber() {
        report("host-1", 0, 10, "first boot");
        clockAhead = 500;
        report("host-2", 0, 10, "second boot");
        report("host-1", 10, 11, "second boot");
        report("host-2", 11, 200, "second boot");
        assertThat(report("host-1", 100, 110, "second boot")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(210);
    }

    @Test
    void eventsThatAStandbyDeliversLateDoNotMakeItASecondDevice() {
        report("host-1", 0, 50, "trip");
        report("host-1", 60, 200, "trip");
        report("host-2", 50, 200, "trip");
        assertThat(heard).isEqualTo(200);
    }

    @Test
    void aDeviceThatHasCountedBesideItsNamesakeDeliversItsBacklog() {
        for (int number = 0; number < 40; number++) {
            clockAhead = number;
            report("host-1", number, number + 1, "trip");
            clockAhead = number + 1L;
            report("host-2", number, number + 1, "trip");
        }
        report("host-2", 40, 200, "trip");
        clockAhead = 39;
        assertThat(report("host-1", 40, 200, "trip")).allMatch(Verdict::saved);
        assertThat(heard).isEqualTo(400);
    }

    @Test
    void aCounterThatStartsAgainAtTheStandbyIsTakenAndNotDoubled() {
        report("host-1", 0, 100, "trip");
        clockAhead = 500;
        report("host-2", 0, 150, "trip");
        report("host-1", 149, 250, "trip");
        assertThat(report("host-2", 150, 155, "trip")).allMatch(Format7MarksTest::mayHaveActed);
        assertThat(heard).isEqualTo(350);
    }
}
