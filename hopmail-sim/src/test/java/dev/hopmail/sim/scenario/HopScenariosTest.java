package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Failures that other systems have had with moving actors. The numbers are those of docs/internals/testing.md. */
class HopScenariosTest {
    private final Rig rig = new Rig();

    @Test
    void s01AHandlerThatWakesAfterItsAgentHasLeftChangesNothing() {
        rig.create("a", "host-1");
        rig.create("b", "host-5");
        rig.allowBlocking();
        rig.on("trip", (turn, _) -> {
            turn.send("b", "sent from " + turn.host());
            turn.effect(Effect.of("breaker", "feeder", turn.host()));
            Fiber.sleep(turn.host().equals("host-1") ? 8 * World.SECOND : 0);
        });
        rig.send("a", "trip");
        rig.cluster.administrator().drain(List.of("host-1"), true);
        rig.runSeconds(12);

        String host = rig.hostOf("a");
        assertThat(host).isNotEqualTo("host-1");
        assertThat(rig.diary("a")).containsExactly("trip");
        assertThat(rig.diary("b")).containsExactly("sent from " + host);
        assertThat(rig.breakerActions)
                .map(done -> done.payload().as(String.class))
                .containsExactly(host);
    }

    @Test
    void anAgentThatHopsOnEveryArrivalStillGetsItsMailItsTimersAndItsOutcomes() {
        rig.create("s", "host-5");
        rig.breakerDelay = 50 * World.MILLI;
        rig.on("go", (turn, _) -> Rig.numbered("mail ", 20).forEach(text -> turn.send("restless", text)));
        rig.on("mail 19", (turn, _) -> {
            turn.setTimer("later", Duration.ofMillis(100));
            turn.effect(Effect.of("breaker", "feeder", "trip"));
        });
        rig.on("arrival", (turn, _) -> turn.hop(turn.host().equals("host-1") ? "host-3" : "host-1"));
        rig.create("restless", "host-1");
        rig.send("s", "go");

        assertThat(rig.awaitDiary("restless", 21))
                .startsWith(Rig.numbered("mail ", 20).toArray(String[]::new))
                .endsWith("timer later")
                .hasSize(21);
        assertThat(rig.inspect("restless").unfinishedEffects()).isZero();
        assertThat(rig.breakerActions).hasSize(1);
        assertThat(rig.inspect("restless").location().incarnation()).isGreaterThan(50);
    }

    @Test
    void afterAPowerCutNoAgentWaitsForAHostThatNeverCameBack() {
        rig.create("a", "host-1");
        rig.on("go", (turn, _) -> turn.hop("host-4"));
        rig.machine("host-4").kill();
        for (SimServer server : rig.cluster.servers()) {
            server.machine().kill();
        }
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.send("a", "go");
        rig.send("a", "next");
        rig.runSeconds(3);

        assertThat(rig.diary("a")).contains("go", "next");
        assertThat(rig.inspect("a").phase()).isEqualTo(AgentInfo.Phase.RUNNING);
    }

    @Test
    void aNewLeaderFeedsAKeptCopyTheMailThatNeverReachedIt() {
        rig.create("a", "host-1");
        rig.runSeconds(0.5);
        Runnable mend = rig.drop(frame -> frame instanceof DepotFrame.Deliver);
        rig.send("a", "saved");
        rig.runSeconds(0.5);
        assertThat(rig.inspect("a").mailbox()).isEqualTo(1);
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        mend.run();

        assertThat(rig.awaitDiary("a", 1)).containsExactly("saved");
    }

    @Test
    void aCopyWhoseLastTurnWasLostWithItsLeaderIsNotKept() {
        rig.create("a", "host-1");
        rig.on("go", (turn, _) -> turn.setTimer("lost", Duration.ofSeconds(1)));
        rig.send("a", "go");
        rig.runSeconds(0.5);
        Runnable mend = rig.drop(frame -> frame instanceof HostFrame.Turned);
        rig.runSeconds(1);
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        mend.run();

        assertThat(rig.awaitDiary("a", 2)).containsExactly("go", "timer lost");
    }

    @Test
    void s02AHomeThatMovesToOtherServersNeverForgetsAName() {
        rig.create("a", "host-1");
        AtomicBoolean moved = new AtomicBoolean();
        rig.cluster.administrator().replace(rig.leaderOf(rig.home()), () -> moved.set(true));
        for (int round = 0; !moved.get(); round++) {
            assertThat(round).isLessThan(200);
            if (round % 8 == 3 && round < 24) {
                SimMachine leader = rig.leaderOf(rig.home()).machine();
                leader.kill();
                rig.cluster.restart(leader);
            }
            ClientNode stranger = rig.newClient();
            assertThat(rig.await(stranger.locate("a"))).isNotNull();
            assertThatThrownBy(() -> rig.await(stranger.create("a", Rig.TYPE))).hasMessageContaining("has been used");
            stranger.close();
            rig.runSeconds(0.05);
        }
        assertThat(rig.copies()).isEqualTo(1);
    }

    @Test
    void s03AHopCarriesItsBacklogWhileTenSendersGoOn() {
        rig.create("a", "host-1");
        rig.await(rig.client.pause("a"));
        Rig.numbered("queued ", 1_000).stream()
                .map(text -> rig.sender.send("a", text))
                .toList()
                .forEach(rig::await);
        rig.on("go", (turn, _) -> Rig.numbered(turn.self() + " ", 50).forEach(text -> turn.send("a", text)));
        List<String> senders = Rig.numbered("s", 10);
        senders.forEach(name -> rig.create(name, "host-5"));
        rig.on("queued 3", (turn, _) -> turn.hop("host-3"));

        var _ = rig.client.resume("a");
        senders.forEach(name -> rig.send(name, "go"));

        List<String> diary = rig.awaitDiary("a", 1_500);
        assertThat(diary)
                .hasSize(1_500)
                .startsWith(Rig.numbered("queued ", 1_000).toArray(String[]::new));
        for (String name : senders) {
            assertThat(diary).filteredOn(line -> line.startsWith(name)).isEqualTo(Rig.numbered(name + " ", 50));
        }
        assertThat(rig.hostOf("a")).isEqualTo("host-3");
    }

    @Test
    void s04MailThatOvertakesWaitsForTheMailBeforeIt() {
        rig.create("s", "host-1");
        rig.create("a", "host-3");
        rig.on("go", (turn, _) -> {
            turn.send("a", "first");
            turn.send("a", "second");
            turn.create("newborn", Rig.TYPE, "host-5", "first");
            turn.send("newborn", "second");
        });
        Runnable mend = rig.drop(frame -> frame instanceof Envelope envelope
                && envelope.body() instanceof Body.Mail mail
                && mail.letter().payload().equals(Payload.of("first")));
        rig.send("s", "go");
        rig.move("a", "host-5");
        rig.runSeconds(1);
        assertThat(rig.diary("a")).isEmpty();

        mend.run();
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "second");
        assertThat(rig.diary("newborn")).containsExactly("first", "second");
    }

    @Test
    void s05MailLandsOnAnAgentThatKeepsHoppingWhileItsHomeIsSlow() {
        rig.create("s", "host-5");
        rig.on("arrival", (turn, _) -> turn.setTimer("leave", Duration.ofMillis(100)));
        rig.on("timer leave", (turn, _) -> turn.hop(turn.host().equals("host-1") ? "host-3" : "host-1"));
        rig.create("hot", "host-1");
        rig.onDisksOf(rig.home(), disk -> disk.syncDelay(100 * World.MILLI, 300 * World.MILLI));
        rig.on("go", (turn, _) -> turn.send("hot", "mail"));
        for (int i = 0; i < 50; i++) {
            rig.send("s", "go");
            rig.runSeconds(0.13);
        }
        rig.runSeconds(1);

        assertThat(rig.diary("hot")).filteredOn("mail"::equals).hasSize(50);
        assertThat(rig.inspect("hot").location().incarnation()).isGreaterThan(15);
        assertThat(rig.depots())
                .allSatisfy(depot -> assertThat(depot.legs().stream().skip(8)).allMatch(n -> n == 0));
    }

    @Test
    void s07AHopDoesNotWaitForAnEmptyMailbox() {
        rig.create("a", "host-1");
        rig.allowBlocking();
        rig.on("work", (_, _) -> Fiber.sleep(20 * World.MILLI));
        rig.on("leave", (turn, _) -> turn.hop("host-3"));
        rig.world.repeat(5 * World.MILLI, () -> true, () -> {
            var _ = rig.sender.send("a", "work");
        });
        rig.runSeconds(0.2);
        rig.send("a", "leave");

        rig.until(() -> rig.hostOf("a").equals("host-3"));
        assertThat(rig.inspect("a").mailbox()).isGreaterThan(50);
    }

    @Test
    void s08HintsRepairThemselvesAndACutOffHostSaysItIsNotReady() {
        rig.create("a", "host-1");
        rig.send("a", "before");
        Runnable mend = rig.isolate(rig.machine("host-1"));
        rig.machine("host-2").kill();
        rig.runSeconds(6);
        assertThat(rig.cluster.host("host-1").ready()).isFalse();

        rig.send("a", "after");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("before", "after");
        assertThat(rig.hostOf("a")).isNotIn("host-1", "host-2");
        mend.run();
        rig.until(rig.cluster.host("host-1")::ready);
        assertThat(rig.copies()).isEqualTo(1);
    }

    @Test
    void s16ADrainAndThenAColdStartEvictNoHealthyHost() {
        Rig fleet = new Rig(60, 10, Tuning.DEFAULT);
        List<String> region = Shape.numberedHosts(20);
        IntStream.range(0, 2_000)
                .mapToObj(i -> fleet.client.create("a" + i, Rig.TYPE, region.get(i % 20), null))
                .toList()
                .forEach(fleet::await);
        fleet.until(() -> fleet.copies() == 2_000);

        fleet.cluster.administrator().drain(region, true);
        fleet.until(() -> {
            assertThat(fleet.await(fleet.newClient().locate("a7"))).isNotNull();
            return fleet.sum(depot -> depot.parcels()
                            + depot.hosts().stream()
                                    .filter(host -> region.contains(host.name()))
                                    .mapToInt(DepotStatus.HostStatus::agents)
                                    .sum())
                    == 0;
        });
        assertThat(fleet.count(Counter.HOSTS_FAILED)).isZero();

        List<SimMachine> machines = new ArrayList<>(fleet.cluster.machines());
        machines.removeAll(fleet.cluster.clientMachines());
        machines.forEach(SimMachine::cutPower);
        machines.forEach(fleet.cluster::restart);
        fleet.runSeconds(10);
        assertThat(fleet.count(Counter.HOSTS_FAILED)).isZero();
        assertThat(fleet.copies()).isEqualTo(2_000);
        fleet.send("a7", "hello");
        assertThat(fleet.awaitDiary("a7", 1)).containsExactly("hello");
    }

    @Test
    void s17ADrainFinishesThoughItsDestinationsDieOrDrainToo() {
        List<String> agents = Rig.numbered("a", 30);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        rig.machine("host-2").cutPower();
        rig.machine("host-5").cutPower();
        rig.cluster.administrator().drain(List.of("host-1"), true);
        rig.cluster.administrator().drain(List.of("host-3"), true);

        rig.until(() -> agents.stream().map(rig::hostOf).allMatch(Set.of("host-4", "host-6")::contains));
        rig.runSeconds(1);
        assertThat(rig.copies()).isEqualTo(30);
    }

    @Test
    void aDrainBeginsWithTheLargeAgents() {
        List<String> small = Rig.numbered("a", 30);
        small.forEach(agent -> rig.create(agent, "host-1"));
        rig.create("large", "host-1");
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("bulk"), new byte[5 << 20]));
        rig.await(rig.sender.ask("large", "grow"));
        rig.cluster.administrator().drain(List.of("host-1"), true);
        rig.runSeconds(3);

        ToLongFunction<String> leftAt =
                agent -> rig.inspect(agent).trail().get(1).micros();
        assertThat(leftAt.applyAsLong("large"))
                .isEqualTo(small.stream().mapToLong(leftAt).min().orElseThrow());
    }

    @Test
    void s25AHostThatCannotRunAnAgentNeverResetsIt() {
        rig.create("a", "host-1");
        rig.send("a", "kept");
        rig.removeTypeFrom("host-3");
        rig.move("a", "host-3");
        rig.send("a", "waiting");
        rig.until(() -> rig.inspect("a").phase() == AgentInfo.Phase.PAUSED);
        assertThat(rig.inspect("a").problem()).contains("no agent type is named");

        rig.move("a", "host-1");
        rig.await(rig.client.resume("a"));
        assertThat(rig.awaitDiary("a", 2)).containsExactly("kept", "waiting");
    }

    @Test
    void aPointerOutlivesItsTimeWhileTheHomeCannotBeTold() {
        Rig brisk = Rig.brisk();
        brisk.create("a", "host-1");
        Runnable mend = brisk.drop(frame -> frame instanceof RouteFrame.Report);
        brisk.move("a", "host-3");
        brisk.runSeconds(10);
        assertThat(brisk.await(brisk.newClient().locate("a")).host()).isEqualTo("host-3");

        mend.run();
        brisk.until(() -> brisk.sum(DepotStatus::pointers) == 0);
    }

    @TestFactory
    Stream<DynamicTest> killingAnyPartyAtAnyStepOfAHopLeavesOneCopyWithItsMail() {
        return Stream.of(Observer.HopStep.values())
                .flatMap(step -> Stream.of(SimCluster.Party.values())
                        .map(party -> DynamicTest.dynamicTest(party + " at " + step, () -> strike(step, party))));
    }

    private static void strike(Observer.HopStep when, SimCluster.Party party) {
        Rig rig = new Rig();
        AtomicBoolean struck = new AtomicBoolean();
        rig.cluster.observe(new Observer() {
            @Override
            public void hopReached(HopStep step, Hop hop) {
                if (step == when && !struck.getAndSet(true)) {
                    rig.cluster.partyTo(hop, party).orElseThrow().kill();
                }
            }
        });
        rig.create("a", "host-1");
        rig.on("m5", (turn, _) -> turn.hop("host-3"));
        List<String> mail = Rig.numbered("m", 20);
        mail.stream().map(text -> rig.sender.send("a", text)).toList().forEach(rig::await);

        rig.until(struck::get);
        assertThat(rig.awaitDiary("a", 20))
                .filteredOn(line -> line.startsWith("m"))
                .isEqualTo(mail);
        assertThat(rig.copies()).isEqualTo(1);
        assertThat(rig.cluster.host(rig.hostOf("a")).ready()).isTrue();
    }
}
