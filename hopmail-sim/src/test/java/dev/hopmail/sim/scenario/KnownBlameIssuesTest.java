package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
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

/** Open bugs of whom a host's death counts against. */
class KnownBlameIssuesTest {
    private final Rig rig = new Rig();

    @KnownIssue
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

        rightBehaviour(() -> assertThat(phase).as("after it ended %s", killed).isEqualTo(AgentInfo.Phase.PAUSED));
    }

    @KnownIssue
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

        rightBehaviour(() -> assertThat(phase).isEqualTo(AgentInfo.Phase.PAUSED));
    }

    @KnownIssue
    void crashesThatBelongToNoHandlerDoNotPauseTheOnlyBusyAgent() {
        CrashReportsTest.crashWhileBusy(rig, List.of("sound"), 4);
        List<String> alerts = rig.alerts();

        rightBehaviour(() -> assertThat(alerts).doesNotContain("paused sound"));
    }

    @KnownIssue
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

        rightBehaviour(() -> assertThat(alerts).contains("paused bad", "paused worse"));
    }

    @KnownIssue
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

        rightBehaviour(() -> assertThat(phase).isEqualTo(AgentInfo.Phase.PAUSED));
    }
}
