package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourcesTest {
    private static final StateKey<String> HEARD = StateKey.of("heard", String.class);

    public static final class Feeder implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.set(
                    HEARD,
                    turn.get(HEARD, "") + message.sender() + " " + message.age().toMinutes() + ";");
        }
    }

    private final FakeDevice relay = FakeDevice.withoutIds();
    private final TestCluster cluster =
            TestCluster.builder().agents(Feeder.class).connector("rtu", relay).start();
    private long clockAhead;

    @Test
    void aRecordCreatesItsAgentAndIsAsOldAsItsTime() {
        Source alarms = cluster.source("alarms").creating("Feeder");
        Instant made = cluster.now().minusSeconds(150);
        assertThat(cluster.deliver(alarms.send("f-12", 7, made, "trip")).status())
                .isEqualTo(Receipt.Status.SAVED);
        assertThat(cluster.deliver(alarms.send("f-12", 7, made, "trip")).status())
                .isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(cluster.get("f-12", HEARD)).hasValue("@ops/alarms 2;");
    }

    @Test
    void eventsForAMissingAgentLeaveRoomForOthers() {
        cluster.allow("host-1", Feeder.class);
        Source events = relay.events("host-1", "r1");
        for (int number = 0; number < 20_000; number++) {
            var _ = events.send("f-99", number, "trip");
        }
        assertThat(cluster.deliver(events.creating("Feeder").send("f-12", 1, "x".repeat(4_000_000))))
                .matches(Receipt::acknowledged);
    }

    @Test
    void aDevicesEventTakesEffectOnceThoughItsHostCrashes() {
        cluster.allow("host-1", Feeder.class);
        assertThat(cluster.deliver(
                                relay.events("host-1", "r1").creating("Feeder").send("f-12", 1, "trip"))
                        .status())
                .isEqualTo(Receipt.Status.SAVED);
        cluster.move("f-12", "host-5");
        cluster.crash("host-1");
        cluster.restart("host-1");
        assertThat(cluster.deliver(relay.events("host-1", "r1").send("f-12", 1, "trip"))
                        .status())
                .isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(cluster.deliver(relay.events("host-1", "r1").send("f-12", 1, "close"))
                        .problem())
                .isEqualTo(Problem.NUMBER_REUSED);
        assertThat(cluster.get("f-12", HEARD)).hasValue("@host-1/rtu/r1 0;");
    }

    private List<Receipt> report(String host, int from, int until, String text) {
        return report(
                host,
                from,
                until,
                (events, number) -> events.send("f-12", number, Instant.ofEpochSecond(1L + number + clockAhead), text));
    }

    private List<Receipt> reportUntimed(String host, int from, int until, String text) {
        return report(host, from, until, (events, number) -> events.send("f-12", number, text));
    }

    private List<Receipt> report(boolean timed, String host, int from, int until, String text) {
        return timed ? report(host, from, until, text) : reportUntimed(host, from, until, text);
    }

    private List<Receipt> report(
            String host, int from, int until, BiFunction<Source, Integer, CompletableFuture<Receipt>> send) {
        cluster.allow(host, Feeder.class);
        Source events = relay.events(host, "r1").creating("Feeder");
        return IntStream.range(from, until).mapToObj(number -> send.apply(events, number)).toList().stream()
                .map(cluster::deliver)
                .toList();
    }

    private long heard() {
        return cluster.get("f-12", HEARD)
                .orElseThrow()
                .chars()
                .filter(each -> each == ';')
                .count();
    }

    @Test
    void aBacklogThatADeviceReportsToItsStandbyTooTakesEffectOnce() {
        report("host-1", 0, 400, "trip");
        assertThat(report("host-2", 50, 410, "trip"))
                .allMatch(receipt -> receipt.problem() == (receipt.number() < 400 ? Problem.TOO_OLD : null));
        report("host-1", 405, 415, "trip");
        assertThat(report("host-1", 402, 403, "trip")).allMatch(receipt -> receipt.status() == Receipt.Status.UNKNOWN);
        report("host-3", 100, 101, "trip");
        assertThat(heard()).isEqualTo(415);
    }

    @Test
    void devicesThatOnlyShareANameLoseNothing() {
        report("host-1", 0, 100, "trip");
        report("host-2", 0, 1, "close");
        clockAhead = 1;
        report("host-2", 1, 5, "trip");
        clockAhead = 35;
        report("host-3", 50, 60, "close");
        assertThat(heard()).isEqualTo(115);
    }

    @Test
    void butEventsThatCouldBeTheOthersForgottenOnesAreRefusedAsUnknown() {
        report("host-1", 0, 100, "trip");
        assertThat(report("host-3", 50, 60, "close")).allMatch(SourcesTest::mayHaveActed);
        clockAhead = -5;
        assertThat(report("host-4", 50, 60, "close")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(100);
    }

    @Test
    void soAreTheOthersVeryEventsThoughOneHasDiffered() {
        report("host-1", 0, 100, "trip");
        report("host-2", 0, 1, "close");
        assertThat(report("host-2", 1, 5, "trip")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(101);
    }

    @Test
    void ofTwoDevicesWithNoTimesOnlyTheOneThatLagsIsRefused() {
        reportUntimed("host-1", 0, 100, "trip");
        assertThat(reportUntimed("host-2", 0, 1, "close")).allMatch(Receipt::acknowledged);
        assertRefusedBelow(100, reportUntimed("host-2", 1, 200, "trip"));
        assertRefusedBelow(200, reportUntimed("host-1", 100, 300, "trip"));
        assertRefusedBelow(300, reportUntimed("host-2", 200, 300, "trip"));
        assertThat(heard()).isEqualTo(301);
    }

    private static void assertRefusedBelow(long number, List<Receipt> receipts) {
        assertThat(receipts)
                .allMatch(receipt ->
                        receipt.number() < number ? mayHaveActed(receipt) : receipt.status() == Receipt.Status.SAVED);
    }

    private static boolean mayHaveActed(Receipt receipt) {
        return receipt.status() == Receipt.Status.UNKNOWN && receipt.problem() == Problem.TOO_OLD;
    }

    @Test
    void aHostThatComesBackWithOldEventsDoublesNone() {
        report("host-1", 0, 100, "trip");
        report("host-2", 100, 150, "trip");
        report("host-1", 150, 200, "trip");
        assertThat(report("host-2", 150, 155, "trip")).allMatch(SourcesTest::mayHaveActed);
        assertThat(report("host-3", 50, 51, "trip")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(200);
    }

    @Test
    void norDoesItThoughAnotherDeviceHasThatName() {
        clockAhead = 9_000;
        report("host-4", 0, 300, "close");
        clockAhead = 0;
        report("host-1", 0, 100, "trip");
        report("host-2", 100, 200, "trip");
        assertThat(report("host-1", 140, 145, "trip")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(500);
    }

    @Test
    void eventsWithNoTimeAreNotDoubled() {
        reportUntimed("host-1", 0, 100, "trip");
        assertThat(reportUntimed("host-2", 50, 110, "trip"))
                .allMatch(receipt -> mayHaveActed(receipt) == receipt.number() < 100);
        assertThat(heard()).isEqualTo(110);
    }

    @ParameterizedTest
    @CsvSource({"true, 100", "true, 140", "true, 199", "false, 100", "false, 140", "false, 199"})
    void aRestartedCounterDoublesNothingAtItsFirstHost(boolean timed, int repeated) {
        report(timed, "host-1", 0, 100, "first boot");
        clockAhead = 500;
        report(timed, "host-2", 0, 200, "second boot");
        long before = heard();
        assertThat(report(timed, "host-1", repeated, 200, "second boot")).allMatch(SourcesTest::mayHaveActed);
        report(timed, "host-1", 200, 201, "second boot");
        assertThat(heard()).isEqualTo(before + 1);
    }

    @ParameterizedTest
    @CsvSource({"true, 140", "false, 140", "false, 199"})
    void norAtItsStandby(boolean timed, int repeated) {
        report(timed, "host-1", 0, 100, "first boot");
        clockAhead = 500;
        report(timed, "host-2", 0, 20, "second boot");
        report(timed, "host-1", 20, 200, "second boot");
        long before = heard();
        assertThat(report(timed, "host-2", repeated, 200, "second boot")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(before);
    }

    @Test
    void norDoesOneThatThenGoesBackAndForth() {
        report("host-1", 0, 10, "first boot");
        clockAhead = 500;
        report("host-2", 0, 40, "second boot");
        report("host-1", 40, 45, "second boot");
        report("host-2", 45, 50, "second boot");
        report("host-1", 50, 120, "second boot");
        long before = heard();
        assertThat(report("host-2", 90, 95, "second boot")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(before);
    }

    @Test
    void norDoesOneThatRepeatsTheVeryNextNumberThere() {
        report("host-1", 0, 10, "trip");
        clockAhead = 500;
        report("host-2", 0, 12, "trip");
        assertThat(report("host-1", 10, 12, "trip")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(22);
    }

    @Test
    void norOneThatGoesOnThereWithTheVeryNextNumber() {
        report("host-1", 0, 10, "first boot");
        clockAhead = 500;
        report("host-2", 0, 10, "second boot");
        report("host-1", 10, 11, "second boot");
        report("host-2", 11, 200, "second boot");
        assertThat(report("host-1", 100, 110, "second boot")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(210);
    }

    @Test
    void eventsThatAStandbyDeliversLateDoNotMakeItASecondDevice() {
        report("host-1", 0, 50, "trip");
        report("host-1", 60, 200, "trip");
        report("host-2", 50, 200, "trip");
        assertThat(heard()).isEqualTo(200);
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
        assertThat(report("host-1", 40, 200, "trip")).allMatch(Receipt::acknowledged);
        assertThat(heard()).isEqualTo(400);
    }

    @Test
    void aCounterThatStartsAgainAtTheStandbyIsTakenAndNotDoubled() {
        report("host-1", 0, 100, "trip");
        clockAhead = 500;
        report("host-2", 0, 150, "trip");
        report("host-1", 149, 250, "trip");
        assertThat(report("host-2", 150, 155, "trip")).allMatch(SourcesTest::mayHaveActed);
        assertThat(heard()).isEqualTo(350);
    }
}
