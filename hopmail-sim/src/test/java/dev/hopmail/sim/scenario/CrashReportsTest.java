package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts' reports of their crashes pause the agents that still cause them, and no others. */
class CrashReportsTest {
    private final List<SimHost> crashed = new ArrayList<>();

    /** The longer turn never ends between two crashes. */
    @ParameterizedTest
    @ValueSource(ints = {200, 8_000})
    void aConnectorsCrashesDoNotPauseABystander(int turnMillis) {
        Substations grid = new Substations(1, 6);
        SimHost host = grid.cluster.host("host-1");
        host.allowBlocking(true);
        grid.on("arrival", turn -> {
            turn.stay();
            turn.setTimer("analyse", Duration.ZERO);
        });
        grid.on("timer", turn -> {
            Fiber.sleep(turnMillis * World.MILLI);
            turn.setTimer("analyse", Duration.ZERO);
        });
        grid.await(grid.client.create("monitor", "Crew", "host-1", null));
        grid.answerNanos = 10 * World.SECOND;
        grid.run(turn -> {
            turn.stay();
            turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open"));
        });
        for (int crashes = 0; crashes < 4; crashes++) {
            grid.world.runUntil(() -> !grid.attempts.isEmpty(), 60 * World.SECOND);
            // The last comes once the bystander has rested.
            grid.runSeconds(crashes < 3 ? 2.1 : 6);
            grid.attempts.clear();
            host.crash();
            grid.runSeconds(1);
            grid.restart("host-1");
        }
        grid.runSeconds(30);

        assertThat(grid.inspect().phase()).isEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(grid.await(grid.client.inspect("monitor")).phase()).isNotEqualTo(AgentInfo.Phase.PAUSED);
    }

    @Test
    void aKillerIsPausedThoughAnotherAgentsAttemptAlwaysRuns() {
        Substations grid = new Substations(1, 6);
        SimHost host = grid.cluster.host("host-1");
        host.allowBlocking(true);
        grid.answerNanos = 700 * World.MILLI;
        grid.on("breaker", turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open")));
        grid.run(turn -> {
            turn.stay();
            turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open"));
        });
        grid.on("arrival", turn -> {
            turn.stay();
            turn.setTimer("deadly", Duration.ofSeconds(1));
        });
        grid.on("timer", _ -> {
            Fiber.sleep(1_800 * World.MILLI);
            crashAndRestart(grid.world, host, () -> grid.restart("host-1"));
        });
        grid.await(grid.client.create("bad", "Crew", "host-1", null));
        grid.runSeconds(60);

        assertThat(grid.await(grid.client.inspect("bad")).phase()).isEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(crashed).hasSize(5);
        assertThat(grid.inspect().phase()).isNotEqualTo(AgentInfo.Phase.PAUSED);
    }

    private void crashAndRestart(World world, SimHost host, Runnable restart) {
        // Handlers outlive their simulated process.
        if (!host.machine().up()) {
            return;
        }
        crashed.add(host);
        host.crash();
        world.after(World.SECOND, restart);
    }

    private void poisonCrashes(Rig rig) {
        rig.on("poison", (_, host) -> crashAndRestart(rig.world, host, () -> rig.cluster.restart(host.machine())));
    }

    @Test
    void finalisingDoesNotPauseAnAgentForEarlierCrashes() {
        Rig rig = new Rig(3, 3, 8, 8, Tuning.DEFAULT, cluster -> {
            cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS));
            cluster.hosts().forEach(SimHost::reportRelease);
        });
        for (SimMachine machine : rig.cluster.machines()) {
            if (!rig.cluster.clientMachines().contains(machine)) {
                machine.kill();
                machine.install(Release.CURRENT);
                rig.cluster.restart(machine);
                rig.runSeconds(4);
            }
        }
        crashFourHosts(rig);
        restartThem(rig);
        rig.await(rig.client.resume("bad"));
        rig.awaitDiary("bad", 1);

        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Finalize(Release.CURRENT.newest(), List.of())));
        rig.runSeconds(10);

        assertThat(rig.inspect("bad").phase()).isNotEqualTo(AgentInfo.Phase.PAUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateReportsPauseAnAgentUnlessAnOperatorHasResumedItSince(boolean resumed) {
        Rig rig = new Rig(8, 8, Tuning.DEFAULT);
        crashFourHosts(rig);
        if (resumed) {
            rig.await(rig.client.resume("bad"));
        }
        rig.awaitDiary("bad", 1);
        restartThem(rig);

        assertThat(rig.inspect("bad").phase() == AgentInfo.Phase.PAUSED).isEqualTo(!resumed);
    }

    /** They stay down, and the message is harmless from then on. */
    private void crashFourHosts(Rig rig) {
        rig.create("bad", "host-1");
        rig.on("poison", (_, host) -> {
            if (crashed.size() < 4) {
                crashed.add(host);
                host.crash();
            }
        });
        rig.send("bad", "poison");
        rig.until(() -> crashed.size() == 4);
        rig.runSeconds(5);
    }

    private void restartThem(Rig rig) {
        crashed.forEach(host -> rig.cluster.restart(host.machine()));
        rig.runSeconds(10);
    }

    @Test
    void fiveKillersThatStayOnOneHostAreAllPaused() {
        Rig rig = new Rig(8, 8, Tuning.DEFAULT);
        List<String> killers = Rig.numbered("bad", 5);
        rig.on("arrival", (turn, _) -> turn.stay());
        killers.forEach(killer -> rig.create(killer, "host-1"));
        rig.runSeconds(1);
        poisonCrashes(rig);
        killers.forEach(killer -> rig.send(killer, "poison"));
        rig.runSeconds(60);

        assertThat(killers).allMatch(killer -> rig.inspect(killer).phase() == AgentInfo.Phase.PAUSED);
        assertThat(crashed).hasSizeLessThanOrEqualTo(3 + 2 * killers.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aBusyNeighbourIsNotPausedForOneKillerAfterAnother(int restartSeconds) {
        Rig rig = new Rig(8, 8, Tuning.DEFAULT);
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        List<String> killers = Rig.numbered("bad", 2);
        killers.forEach(killer -> rig.create(killer, "host-1"));
        rig.create("busy", "host-1");
        rig.on("work", (_, _) -> Fiber.sleep(World.SECOND));
        rig.on("poison", (_, host) -> {
            Fiber.sleep(300 * World.MILLI);
            host.crash();
            rig.world.after(restartSeconds * World.SECOND, () -> rig.cluster.restart(host.machine()));
        });
        for (int sent = 0; sent < 200; sent++) {
            rig.send("busy", "work");
        }
        for (String killer : killers) {
            rig.send(killer, "poison");
            rig.runSeconds(30 + 5 * restartSeconds);
        }

        assertThat(rig.alerts()).doesNotContain("paused busy");
        assertThat(killers).allMatch(killer -> rig.inspect(killer).phase() == AgentInfo.Phase.PAUSED);
    }

    @Test
    void aKillerIsPausedThoughAnotherNeighbourIsAtWorkInEachCrash() {
        Rig rig = new Rig(8, 8, Tuning.DEFAULT);
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        List<String> neighbours = Rig.numbered("good", 8);
        neighbours.forEach(neighbour -> rig.create(neighbour, "host-1"));
        rig.create("bad", "host-1");
        rig.on("work", (_, _) -> Fiber.sleep(World.SECOND));
        rig.on("poison", (_, host) -> {
            rig.world.after(2 * World.SECOND, () -> {
                var _ = rig.sender.send(neighbours.get(crashed.size()), "work");
            });
            Fiber.sleep(2_500 * World.MILLI);
            crashAndRestart(rig.world, host, () -> rig.cluster.restart(host.machine()));
        });
        rig.send("bad", "poison");
        rig.runSeconds(120);

        assertThat(rig.alerts()).filteredOn(alert -> alert.startsWith("paused")).containsExactly("paused bad");
        assertThat(crashed).hasSize(6);
    }

    @Test
    void crashesThatBelongToNoHandlerPauseNeitherOfTwoBusyAgents() {
        Rig rig = new Rig();

        crashWhileBusy(rig, List.of("one", "two"), 12);

        assertThat(rig.alerts()).doesNotContain("paused one", "paused two");
    }

    /** As a driver's leak would, while those sound agents get on with their work. */
    static void crashWhileBusy(Rig rig, List<String> agents, int crashes) {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> {
            turn.stay();
            turn.setTimer("work", Duration.ZERO);
        });
        rig.on("timer work", (turn, _) -> {
            Fiber.sleep(1_300 * World.MILLI);
            turn.setTimer("work", Duration.ZERO);
        });
        agents.forEach(agent -> rig.create(agent, "host-1"));
        for (int crash = 0; crash < crashes; crash++) {
            rig.runSeconds(10);
            rig.cluster.host("host-1").crash();
            rig.runSeconds(1);
            rig.cluster.restart(rig.machine("host-1"));
        }
        rig.runSeconds(10);
    }
}
