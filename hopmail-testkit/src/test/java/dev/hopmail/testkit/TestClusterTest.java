package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.cluster.SimCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TestClusterTest {
    private static final StateKey<Integer> TOTAL = StateKey.of("total", Integer.class);
    private static final StateKey<String> OUTCOME = StateKey.of("outcome", String.class);

    public record Add(int amount) {}

    public record Go(String host) {}

    public record Later(int seconds) {}

    public record Trip() {}

    public static final class Adder implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.is(Go.class)) {
                turn.hop(message.as(Go.class).host());
            } else if (message.is(Later.class)) {
                turn.setTimer("add", Duration.ofSeconds(message.as(Later.class).seconds()));
            } else if (message.is(Trip.class)) {
                turn.effect(Effect.at(turn.host(), "breakers", "feeder-7", "open"));
            } else {
                turn.set(
                        TOTAL,
                        Math.addExact(turn.get(TOTAL, 0), message.as(Add.class).amount()));
                turn.reply(turn.get(TOTAL, 0));
            }
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            turn.set(TOTAL, turn.get(TOTAL, 0) + 100);
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            turn.set(OUTCOME, outcome.status().name());
        }
    }

    public static final class Guard implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.stay();
        }
    }

    private static TestCluster withAdder(TestCluster.Builder builder) {
        TestCluster cluster = builder.agents(Adder.class, Guard.class).start();
        cluster.create("a", Adder.class, "host-1");
        return cluster;
    }

    @Test
    void stateOutlivesItsHost() {
        TestCluster cluster = withAdder(TestCluster.builder());
        cluster.send("a", new Add(2));
        cluster.crash("host-1");

        assertThat(cluster.hostOf("a")).isNotEqualTo("host-1");
        assertThat(cluster.ask("a", new Add(3), Integer.class)).isEqualTo(5);
        cluster.restart("host-1");
        cluster.move("a", "host-1");
        assertThat(cluster.hostOf("a")).isEqualTo("host-1");
    }

    @Test
    void aHopThatLosesItsDestinationEndsElsewhere() {
        TestCluster cluster = withAdder(TestCluster.builder());
        cluster.send("a", new Add(2));
        cluster.crashMidHop("a");
        cluster.send("a", new Go("host-5"));

        assertThat(cluster.isUp("host-5")).isFalse();
        assertThat(cluster.inspect("a").trail().getLast().cause()).isEqualTo(Arrival.Cause.DIVERTED);
        assertThat(cluster.get("a", TOTAL)).contains(2);
    }

    @Test
    void aHopThatPassesItsCrashFailsTheTest() {
        TestCluster cluster = withAdder(TestCluster.builder());
        cluster.crashMidHop("a", Observer.HopStep.PARCEL_COMMITTED, SimCluster.Party.TARGET_HOST);

        assertThatThrownBy(() -> cluster.send("a", new Go("host-2"))).hasMessageContaining("killed nothing");
    }

    @Test
    void aCrashThatNoHopHasMetFailsTheNextRead() {
        List<Consumer<TestCluster>> reads = List.of(
                cluster -> cluster.get("a", TOTAL),
                cluster -> cluster.hostOf("a"),
                cluster -> cluster.ask("a", new Add(1), Integer.class),
                cluster -> cluster.isUp("host-1"),
                TestCluster::rejected,
                cluster -> cluster.await(cluster.client().read("a")));
        for (Consumer<TestCluster> read : reads) {
            TestCluster cluster = withAdder(TestCluster.builder());
            cluster.crashMidHop("a");
            cluster.send("a", new Add(2));

            assertThatThrownBy(() -> read.accept(cluster)).hasMessageContaining("killed nothing");
        }
    }

    @Test
    void aCrashWaitsThroughCallsThatReadNothing() {
        TestCluster cluster = withAdder(TestCluster.builder());
        cluster.crashMidHop("a");
        cluster.send("a", new Add(2));
        cluster.advance(Duration.ofSeconds(1));
        cluster.await(cluster.client().sender("ops/other").send("a", new Go("host-5")));

        assertThat(cluster.isUp("host-5")).isFalse();
    }

    @Test
    void aDevicesFaultThatNoCommandHasMetFailsTheNextRead() {
        List<Consumer<FakeDevice>> faults = List.of(FakeDevice::loseNextAnswer, device -> device.refuseNext("no"));
        for (Consumer<FakeDevice> fault : faults) {
            FakeDevice device = FakeDevice.storingIds();
            TestCluster cluster = withAdder(TestCluster.builder().connector("breakers", device));
            fault.accept(device);
            cluster.send("a", new Add(2));

            assertThatThrownBy(device::actions).hasMessageContaining("met no command");
            assertThatThrownBy(() -> cluster.get("a", TOTAL)).hasMessageContaining("met no command");
        }
    }

    @Test
    void aHostThatIsDownCannotCrashAndOneThatIsUpCannotRestart() {
        TestCluster cluster = withAdder(TestCluster.builder());
        cluster.crash("host-2");

        assertThatThrownBy(() -> cluster.crash("host-2")).hasMessageContaining("is down already");
        assertThatThrownBy(() -> cluster.restart("host-1")).hasMessageContaining("crash it first");
    }

    @Test
    void aCrashBeforeTheHomeIsToldHasHappenedWhenTheHopHasSettled() {
        TestCluster cluster = withAdder(TestCluster.builder());
        cluster.crashMidHop("a", Observer.HopStep.BEFORE_HOME_TOLD, SimCluster.Party.TARGET_HOST);
        cluster.send("a", new Go("host-5"));

        assertThat(cluster.isUp("host-5")).isFalse();
    }

    @Test
    void timersFollowTheClock() {
        TestCluster cluster = withAdder(TestCluster.builder());
        Instant start = cluster.now();
        cluster.send("a", new Later(60));
        cluster.advance(Duration.ofSeconds(59));
        assertThat(cluster.get("a", TOTAL)).isEmpty();
        cluster.advance(Duration.ofSeconds(1));
        assertThat(cluster.get("a", TOTAL)).contains(100);

        cluster.send("a", new Later(86_400));
        cluster.skip(Duration.ofDays(1));
        assertThat(cluster.get("a", TOTAL)).contains(200);
        assertThat(cluster.now()).isAfter(start.plus(Duration.ofDays(1)));
    }

    @Test
    void aLostAnswerIsRetriedOnlyWhereTheDeviceStoresIds() {
        Map.of("CONFIRMED", FakeDevice.storingIds(), "UNKNOWN", FakeDevice.withoutIds())
                .forEach((outcome, device) -> {
                    TestCluster cluster = withAdder(TestCluster.builder().connector("breakers", device));
                    device.loseNextAnswer();
                    cluster.send("a", new Trip());

                    assertThat(cluster.get("a", OUTCOME)).contains(outcome);
                    assertThat(device.actions()).map(Connector.Command::device).containsExactly("feeder-7");
                });
    }

    @Test
    void aNeighbourThatWaitsForAnOperatorCutsNoRetryShort() {
        FakeDevice device = FakeDevice.storingIds();
        TestCluster cluster = withAdder(TestCluster.builder().connector("breakers", device));
        cluster.create("guard", Guard.class, "host-2", "stay");
        cluster.drain("host-2");
        cluster.send("guard", "waits");
        device.loseNextAnswer();
        Instant before = cluster.now();

        cluster.send("a", new Trip());

        assertThat(cluster.inspect("a").unfinishedEffects()).isZero();
        assertThat(cluster.now()).isBefore(before.plusSeconds(5));
    }

    @Test
    void aRefusalReachesTheAgent() {
        FakeDevice device = FakeDevice.storingIds();
        TestCluster cluster = withAdder(TestCluster.builder().connector("breakers", device));
        device.refuseNext("locked out");
        cluster.send("a", new Trip());

        assertThat(cluster.get("a", OUTCOME)).contains("REFUSED");
        assertThat(device.actions()).isEmpty();
    }

    @Test
    void aHandlerThatThrowsFailsTheTestWithItsException() {
        TestCluster cluster = withAdder(TestCluster.builder());
        cluster.send("a", new Add(1));
        assertThatThrownBy(() -> cluster.send("a", new Add(Integer.MAX_VALUE)))
                .isInstanceOf(AssertionError.class)
                .hasCauseInstanceOf(ArithmeticException.class);
    }

    @Test
    void pausesCanBeAllowed() {
        TestCluster cluster = withAdder(TestCluster.builder().allowPauses());
        cluster.send("a", new Add(1));
        cluster.send("a", new Add(Integer.MAX_VALUE));
        assertThat(cluster.inspect("a").phase()).isEqualTo(AgentInfo.Phase.PAUSED);

        String failure = cluster.await(cluster.client().diagnose("a")).failure().id();
        cluster.await(cluster.client().skip("a", failure));
        assertThat(cluster.ask("a", new Add(1), Integer.class)).isEqualTo(2);
    }

    @Test
    void mistakesAreNamed() {
        TestCluster cluster = withAdder(TestCluster.builder());
        assertThatThrownBy(() -> cluster.send("nobody", new Add(1))).hasMessageContaining("no agent is named nobody");
        assertThatThrownBy(() -> cluster.crash("host-9")).hasMessageContaining("the hosts are [host-1,");
        assertThatThrownBy(() -> TestCluster.start(Agent.class)).hasMessageContaining("public constructor");
    }
}
