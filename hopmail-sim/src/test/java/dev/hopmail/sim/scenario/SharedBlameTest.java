package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Killers that are never the only suspect are paused, and the sound agents beside them are not. */
class SharedBlameTest {
    private final Rig rig = new Rig();

    @Test
    void anAgentWhoseMessagesEachEndOneHostIsPausedBesideAHandlerThatAlwaysRuns() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("slow", "host-1");
        rig.on("work", (_, _) -> Fiber.sleep(2 * World.SECOND));
        rig.create("bad", "host-1");
        List<String> killed = new ArrayList<>();
        rig.on("poison", (turn, host) -> {
            if (killed.size() < turn.get(Rig.COUNT, 0)) {
                Fiber.sleep(200 * World.MILLI);
                killed.add(host.machine().name());
                host.crash();
                rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
            }
        });
        for (int sent = 0; sent < 8; sent++) {
            rig.send("slow", "work");
            rig.send("bad", "poison");
            rig.runSeconds(5);
        }
        AgentInfo.Phase phase = rig.inspect("bad").phase();

        assertThat(phase).as("after it ended %s", killed).isEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(rig.alerts()).doesNotContain("paused slow");
    }

    @Test
    void anAgentWhoseTurnsEachEndOneHostIsPausedBesideCommands() {
        Substations grid = new Substations(1, 6);
        grid.cluster.host("host-1").allowBlocking(true);
        grid.answerNanos = 700 * World.MILLI;
        Effect open = Effect.of(Substations.GATEWAY, "breaker", "open");
        grid.on("breaker", turn -> turn.effect(open));
        grid.run(turn -> {
            turn.stay();
            turn.effect(open);
        });
        AtomicInteger runs = new AtomicInteger();
        grid.on("arrival", turn -> {
            turn.stay();
            turn.setTimer("deadly", Duration.ofSeconds(1));
        });
        grid.on("timer", turn -> {
            Fiber.sleep(200 * World.MILLI);
            turn.setTimer("deadly", Duration.ofSeconds(5));
            if (runs.incrementAndGet() % 2 == 1) {
                grid.cluster.host("host-1").crash();
                grid.world.after(World.SECOND, () -> grid.restart("host-1"));
            }
        });
        grid.await(grid.client.create("bad", "Crew", "host-1", null));
        grid.runSeconds(80);
        AgentInfo.Phase phase = grid.await(grid.client.inspect("bad")).phase();
        assertThat(runs).hasValueGreaterThan(6);
        assertThat(grid.inspect().phase()).isNotEqualTo(AgentInfo.Phase.PAUSED);

        assertThat(phase).isEqualTo(AgentInfo.Phase.PAUSED);
    }

    @Test
    void twoKillersThatLeaveNoTraceOnOneHostArePaused() {
        rig.on("arrival", (turn, _) -> turn.stay());
        List<String> killers = List.of("bad", "worse");
        killers.forEach(killer -> rig.create(killer, "host-1"));
        rig.on("poison", (_, host) -> {
            if (host.machine().up()) {
                host.machine().kill();
                rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
            }
        });
        killers.forEach(killer -> rig.send(killer, "poison"));
        rig.runSeconds(1_500);
        List<String> alerts = rig.alerts();

        assertThat(alerts).contains("paused bad", "paused worse");
    }

    @Test
    void aCommandThatEndsHostsWithoutATracePausesItsAgent() {
        Substations grid = new Substations(1, 2);
        grid.shared = true;
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.run(turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open")));
        int kills = 0;
        for (int second = 0; second < 700; second++) {
            grid.runSeconds(1);
            if (grid.attempts.size() > kills) {
                kills++;
                grid.nextAttempt = _ -> new CompletableFuture<>();
                String host = grid.host();
                grid.kill(host);
                grid.runSeconds(1);
                grid.restart(host);
            }
        }
        AgentInfo.Phase phase = grid.inspect().phase();
        assertThat(kills).isGreaterThan(3);

        assertThat(phase).isEqualTo(AgentInfo.Phase.PAUSED);
    }

    @Test
    void aHostThatIsAlsoLostBetweenAttemptsPausesNobody() {
        Substations grid = new Substations(1, 2);
        grid.shared = true;
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.run(turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open")));
        for (int kills = 0; kills < 150; kills++) {
            grid.runSeconds(4);
            grid.nextAttempt = _ -> new CompletableFuture<>();
            String host = grid.host();
            grid.kill(host);
            grid.runSeconds(1);
            grid.restart(host);
        }

        assertThat(grid.attempts).hasSizeGreaterThan(7);
        assertThat(grid.inspect().phase()).isNotEqualTo(AgentInfo.Phase.PAUSED);
    }

    @Test
    void slowAgentsOnAHostThatKeepsLosingPowerDoNotExcuseEachOtherIntoAPause() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.on("work", (_, _) -> Fiber.sleep(10 * World.SECOND));
        List<String> agents = Rig.numbered("slow", 100);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        agents.forEach(agent -> rig.send(agent, "work"));
        for (int kills = 0; kills < 400; kills++) {
            rig.machine("host-1").kill();
            rig.runSeconds(1);
            rig.cluster.restart(rig.machine("host-1"));
            rig.runSeconds(4);
        }

        assertThat(rig.alerts()).noneMatch(alert -> alert.startsWith("paused"));
    }

    @Test
    void soundAgentsRunSideBySideAgainTenMinutesAfterTheirHostsLastCrash() {
        CrashReportsTest.crashWhileBusy(rig, List.of("one", "two"), 4);
        long apart = turnsInAMinute("one");
        rig.runSeconds(600);

        assertThat(apart).isBetween(15L, 30L);
        assertThat(turnsInAMinute("one")).isGreaterThan(40);
    }

    private long turnsInAMinute(String agent) {
        long before = rig.inspect(agent).turns();
        rig.runSeconds(60);
        return rig.inspect(agent).turns() - before;
    }
}
