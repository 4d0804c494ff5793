package dev.hopmail.examples.feeder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.examples.feeder.Dispatcher.Stage;
import dev.hopmail.examples.feeder.Dispatcher.Status;
import dev.hopmail.examples.feeder.Feeder.Switch;
import dev.hopmail.testkit.FakeDevice;
import dev.hopmail.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeederTest {
    private static final Feeder FEEDER = new Feeder(
            List.of(
                    new Switch("breaker", "substation"),
                    new Switch("s1", "mill"),
                    new Switch("s2", "school"),
                    new Switch("s3", "quarry"),
                    new Switch("tie", "bridge")),
            List.of("crew-1", "crew-2", "crew-3"));

    private FakeDevice switchgear;
    private TestCluster cluster;

    @BeforeEach
    void start() {
        startWith(FakeDevice.storingIds());
    }

    private void startWith(FakeDevice device) {
        switchgear = device.sharedByAllHosts();
        cluster = TestCluster.builder()
                .agents(Dispatcher.class, Crew.class, Indicator.class)
                .hosts("substation", "mill", "school", "quarry", "bridge", "yard", "control-room")
                .connector("switchgear", switchgear)
                .start();
        FEEDER.switches().forEach(site -> cluster.create(site.name(), Indicator.class, site.host()));
        FEEDER.crew().forEach(name -> cluster.create(name, Crew.class, "yard"));
    }

    @Test
    void theCrewConvergesIsolatesTheFaultAndThenRestoresBothSides() {
        Status status = lockOut("breaker", "s1");

        assertThat(status).isEqualTo(new Status(Stage.RESTORED, "fault between s1 and s2"));
        assertOpenedThenClosed("s1 s2", "breaker tie");
        assertThat(FEEDER.crew()).map(cluster::hostOf).containsExactly("substation", "bridge", "school");
    }

    @ParameterizedTest
    @CsvSource({"breaker, breaker s1, tie", "breaker s1 s2 s3, s3 tie, breaker"})
    void neverClosesOntoAFaultAtEitherEnd(String sawFault, String opened, String closed) {
        assertThat(lockOut(sawFault.split(" ")).stage()).isEqualTo(Stage.RESTORED);

        assertOpenedThenClosed(opened, closed);
    }

    @Test
    void eachSwitchMovesOnceThoughAHostDiesMidHopAndAnAnswerIsLost() {
        cluster.crashMidHop("crew-2");
        switchgear.loseNextAnswer();

        assertThat(lockOut("breaker", "s1").stage()).isEqualTo(Stage.RESTORED);

        assertOpenedThenClosed("s1 s2", "breaker tie");
    }

    @Test
    void closesNothingAfterASwitchRefusesToOpen() {
        switchgear.refuseNext("in local mode");

        Status status = lockOut("breaker", "s1");

        assertThat(status.stage()).isEqualTo(Stage.HANDED_OVER);
        assertThat(status.summary()).contains("in local mode");
        assertThat(operations()).singleElement().asString().startsWith("open");
    }

    @Test
    void anUnknownOutcomeGoesToAPersonAndClosesNothingEvenOnceResolved() {
        startWith(FakeDevice.withoutIds());
        switchgear.loseNextAnswer();

        assertThat(lockOut("breaker", "s1").summary()).contains("UNKNOWN");
        Connector.Command doubted = switchgear.actions().getFirst();
        cluster.await(cluster.client().resolve(doubted.agent(), doubted.id(), true));
        cluster.advance(Duration.ofMinutes(2));

        assertThat(operations()).containsExactlyInAnyOrder("open-s1", "open-s2");
    }

    @Test
    void operatesNothingWhenTheIndicatorsDisagree() {
        assertThat(lockOut("breaker", "s2").stage()).isEqualTo(Stage.HANDED_OVER);

        assertThat(operations()).isEmpty();
    }

    private Status lockOut(String... sawFault) {
        for (String indicator : sawFault) {
            cluster.send(indicator, new Indicator.Reading(true));
        }
        cluster.create("incident-1", Dispatcher.class, "control-room", FEEDER);
        cluster.advance(Duration.ofSeconds(30));
        return cluster.get("incident-1", Dispatcher.STATUS).orElseThrow();
    }

    private void assertOpenedThenClosed(String opened, String closed) {
        List<String> operations = operations();
        assertThat(operations.subList(0, 2))
                .containsExactlyInAnyOrder(opened.replaceAll("\\w+", "open-$0").split(" "));
        assertThat(operations.subList(2, operations.size()))
                .containsExactlyInAnyOrder(closed.replaceAll("\\w+", "close-$0").split(" "));
    }

    private List<String> operations() {
        return switchgear.actions().stream()
                .map(command ->
                        (command.payload().as(Crew.Operate.class).closed() ? "close-" : "open-") + command.device())
                .toList();
    }
}
