package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

    @Test
    void aSpooledEventCreatesItsAgent() {
        cluster.allow("host-1", Feeder.class);
        cluster.forward(relay.spool("host-1", "relay-7").creating("Feeder").append("f-12", null, "trip"));
        assertThat(cluster.get("f-12", HEARD)).hasValue("@device:relay-7/spool 0;");
    }

    @Test
    void aRecordCreatesItsAgentAndIsAsOldAsItsTime() {
        Source alarms = cluster.source("alarms").neverRestarts().creating("Feeder");
        Instant made = cluster.now().minusSeconds(150);
        assertThat(cluster.deliver(alarms.send("f-12", 7, made, "trip")).status())
                .isEqualTo(Receipt.Status.SAVED);
        assertThat(cluster.deliver(alarms.send("f-12", 7, made, "trip")).status())
                .isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(cluster.get("f-12", HEARD)).hasValue("@ops/alarms 2;");
    }

    @Test
    void aRecordOrEventThatDeclaresNothingIsToldWhatToDeclare() {
        for (Source source : List.of(cluster.source("alarms"), relay.events("host-1", "r1"))) {
            Receipt receipt = cluster.deliver(source.creating("Feeder").send("f-12", 1, "trip"));
            assertThat(receipt.problem()).isEqualTo(Problem.CONFLICT);
            assertThat(receipt.detail()).contains("neverRestarts");
        }
    }

    @Test
    void eventsForAMissingAgentLeaveRoomForOthers() {
        cluster.allow("host-1", Feeder.class);
        Source events = relay.events("host-1", "r1").neverRestarts();
        for (int number = 0; number < 20_000; number++) {
            var _ = events.send("f-99", number, "trip");
        }
        assertThat(cluster.deliver(events.creating("Feeder").send("f-12", 1, "x".repeat(4_000_000))))
                .matches(Receipt::acknowledged);
    }

    @Test
    void aDevicesEventTakesEffectOnceThoughItsHostCrashes() {
        cluster.allow("host-1", Feeder.class);
        assertThat(cluster.deliver(relay.events("host-1", "r1")
                                .neverRestarts()
                                .creating("Feeder")
                                .send("f-12", 1, "trip"))
                        .status())
                .isEqualTo(Receipt.Status.SAVED);
        cluster.move("f-12", "host-5");
        cluster.crash("host-1");
        cluster.restart("host-1");
        assertThat(cluster.deliver(relay.events("host-1", "r1").neverRestarts().send("f-12", 1, "trip"))
                        .status())
                .isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(cluster.deliver(relay.events("host-1", "r1").neverRestarts().send("f-12", 1, "close"))
                        .problem())
                .isEqualTo(Problem.NUMBER_REUSED);
        assertThat(cluster.get("f-12", HEARD)).hasValue("@device:r1 0;");
    }

    private List<Receipt> report(String host, String boot, int from, int until) {
        cluster.allow(host, Feeder.class);
        Source events = relay.events(host, "r1").boot(boot).creating("Feeder");
        return IntStream.range(from, until).mapToObj(number -> events.send("f-12", number, "trip")).toList().stream()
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

    private static void assertSavedFrom(long number, List<Receipt> receipts) {
        assertThat(receipts)
                .allMatch(receipt -> receipt.detail().isEmpty()
                        && receipt.status()
                                == (receipt.number() < number ? Receipt.Status.DUPLICATE : Receipt.Status.SAVED));
    }

    @Test
    void aBacklogThatADeviceReportsToItsStandbyTooTakesEffectOnce() {
        cluster.allowStandby("host-2", "r1");
        report("host-1", "a", 0, 400);
        assertSavedFrom(400, report("host-2", "a", 50, 410));
        assertSavedFrom(410, report("host-1", "a", 405, 415));
        assertSavedFrom(415, report("host-2", "a", 100, 101));
        assertThat(heard()).isEqualTo(415);
    }

    @Test
    void aCounterMayStartAgainAtEitherHostWithTheVerySameEvents() {
        cluster.allowStandby("host-2", "r1");
        assertSavedFrom(0, report("host-1", "a", 0, 10));
        assertSavedFrom(0, report("host-2", "b", 0, 10));
        assertSavedFrom(10, report("host-1", "b", 10, 11));
        assertSavedFrom(0, report("host-1", "c", 0, 10));
        assertSavedFrom(10, report("host-2", "c", 10, 200));
        assertSavedFrom(200, report("host-1", "c", 100, 110));
        assertSavedFrom(10, report("host-2", "a", 0, 12));
        assertThat(heard()).isEqualTo(223);
    }

    @Test
    void anotherHostsDeviceOfTheSameNameWaitsAndIsToldWhy() {
        report("host-1", "a", 0, 100);
        List<Receipt> refusals = new ArrayList<>();
        CompletableFuture<Receipt> sent = relay.events("host-3", "r1")
                .boot("a")
                .retrying((_, refusal) -> refusals.add(refusal))
                .send("f-12", 500, "trip");
        cluster.advance(Duration.ofSeconds(10));
        assertThat(sent).isNotDone();
        assertThat(refusals.getLast().detail()).contains("assigned to host-1", "--source device:r1");
        assertSavedFrom(100, report("host-1", "a", 100, 101));
        assertThat(heard()).isEqualTo(101);
    }
}
