package dev.hopmail.examples.feeder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.examples.feeder.Dispatcher.Stage;
import dev.hopmail.examples.feeder.Dispatcher.Status;
import dev.hopmail.testkit.FakeDevice;
import dev.hopmail.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeederTest {
    record Storm(int level) {}

    private static final Feeder FEEDER =
            new Feeder(List.of("breaker", "s1", "s2", "s3", "tie"), List.of("crew-1", "crew-2", "crew-3"));
    private static final Map<String, String> HOSTS =
            Map.of("breaker", "substation", "s1", "mill", "s2", "school", "s3", "quarry", "tie", "bridge");
    private static final String INCIDENT = "f12-incident-1";

    private final FakeDevice units = FakeDevice.withoutIds();
    private TestCluster cluster;

    @BeforeEach
    void start() {
        TestCluster.Builder builder = TestCluster.builder()
                .agents(Monitor.class, Dispatcher.class, Crew.class)
                .hosts("substation", "mill", "school", "quarry", "bridge", "yard", "office")
                .labels("office", "control-room")
                .connector("rtu", units);
        HOSTS.forEach((name, host) -> {
            builder.devices(host, name);
            units.setValue(host, name + "-fault", false);
        });
        cluster = builder.start();
        FEEDER.crew().forEach(name -> cluster.create(name, Crew.class, "yard"));
        cluster.create("f12", Monitor.class, "substation", FEEDER);
    }

    @ParameterizedTest
    @CsvSource({"breaker s1, s1 s2, breaker tie", "breaker, breaker s1, tie", "breaker s1 s2 s3, s3 tie, breaker"})
    void isolatesTheFaultAndRestoresEachSideThatDoesNotBorderOnIt(String sawFault, String opened, String closed) {
        Status status = lockOut(sawFault.split(" "));

        assertThat(status).isEqualTo(new Status(Stage.RESTORED, "fault between " + opened.replace(" ", " and ")));
        assertOpenedThenClosed(opened, closed);
        assertThat(cluster.hostOf(INCIDENT)).isEqualTo("office");
        assertThat(cluster.emitted("outages", Status.class))
                .map(Status::stage)
                .containsExactly(Stage.LOCATING, Stage.ISOLATING, Stage.RESTORING, Stage.RESTORED);
    }

    @Test
    void waitsForAHostThatDiesOnTheWayAndMovesEachSwitchOnce() {
        cluster.crashMidHop("crew-2");

        assertThat(lockOut("breaker", "s1").stage()).isEqualTo(Stage.LOCATING);
        assertThat(cluster.isUp("mill")).isFalse();
        cluster.restart("mill");

        assertThat(statusAfter(20).stage()).isEqualTo(Stage.RESTORED);
        assertOpenedThenClosed("s1 s2", "breaker tie");
    }

    @Test
    void operatesNothingWhileAHostStaysDead() {
        cluster.crash("mill");
        lockOut("breaker", "s1");

        assertThat(statusAfter(60).stage()).isEqualTo(Stage.HANDED_OVER);
        assertThat(operations()).isEmpty();
    }

    @Test
    void theMonitorHearsAlarmsOnAnotherHostAfterACrash() {
        cluster.crash("substation");
        assertThat(cluster.hostOf("f12")).isNotEqualTo("substation");
        cluster.restart("substation");

        assertThat(lockOut("breaker", "s1").stage()).isEqualTo(Stage.RESTORED);
    }

    @Test
    void closesNothingAfterASwitchRefusesToOpen() {
        units.refuseNext("in local mode");

        Status status = lockOut("breaker", "s1");

        assertThat(status.stage()).isEqualTo(Stage.HANDED_OVER);
        assertThat(status.summary()).contains("in local mode");
        assertThat(cluster.find(AgentFilter.tagged("stage", "HANDED_OVER"))).containsExactly(INCIDENT);
        assertThat(operations()).singleElement().asString().startsWith("open");
    }

    @Test
    void anUnknownOutcomeGoesToAPersonAndClosesNothingEvenOnceResolved() {
        units.loseNextAnswer();

        assertThat(lockOut("breaker", "s1").summary()).contains("UNKNOWN");
        Connector.Command doubted = units.actions().getFirst();
        cluster.await(cluster.client().resolve(doubted.agent(), doubted.id(), true));
        cluster.advance(Duration.ofMinutes(2));

        assertThat(operations()).containsExactlyInAnyOrder("open-s1", "open-s2");
    }

    @Test
    void takesNoOtherMailForTheReportOfASwitch() {
        cluster.crash("bridge");
        assertThat(lockOut("breaker", "s1", "s2", "s3").stage()).isEqualTo(Stage.ISOLATING);

        for (Object stray : List.of(new Storm(2), new Crew.Operated("tie"), new Crew.Found("tie", false), FEEDER)) {
            cluster.send(INCIDENT, stray);
        }

        assertThat(statusAfter(10).stage()).isEqualTo(Stage.ISOLATING);
        assertThat(operations()).containsExactly("open-s3");
    }

    @Test
    void otherMailStopsNeitherTheMonitorNorTheCrew() {
        List.of("f12", "crew-1").forEach(agent -> cluster.send(agent, new Storm(2)));

        assertThat(lockOut("breaker", "s1").stage()).isEqualTo(Stage.RESTORED);
    }

    @Test
    void operatesNothingWhenTheIndicatorsDisagree() {
        assertThat(lockOut("breaker", "s2").stage()).isEqualTo(Stage.HANDED_OVER);

        assertThat(operations()).isEmpty();
    }

    private Status lockOut(String... sawFault) {
        for (String name : sawFault) {
            units.setValue(HOSTS.get(name), name + "-fault", true);
        }
        cluster.send("f12", new Monitor.Alarm(1, "lockout"));
        return statusAfter(10);
    }

    private Status statusAfter(int seconds) {
        cluster.advance(Duration.ofSeconds(seconds));
        return cluster.get(INCIDENT, Dispatcher.STATUS).orElseThrow();
    }

    private void assertOpenedThenClosed(String opened, String closed) {
        List<String> operations = operations();
        assertThat(operations.subList(0, 2))
                .containsExactlyInAnyOrder(opened.replaceAll("\\w+", "open-$0").split(" "));
        assertThat(operations.subList(2, operations.size()))
                .containsExactlyInAnyOrder(closed.replaceAll("\\w+", "close-$0").split(" "));
        assertThat(units.actions()).allMatch(command -> command.host().equals(HOSTS.get(command.device())));
    }

    private List<String> operations() {
        return units.actions().stream()
                .map(command -> (command.payload().as(Boolean.class) ? "close-" : "open-") + command.device())
                .toList();
    }
}
