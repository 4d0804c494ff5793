package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What becomes of commands where nothing that a host can see tells what is right. */
class KnownCommandIssuesTest {
    private final Substations grid = new Substations(1, 2);

    /** It has made the same checks as one that does not freeze, so nothing can call its write back. */
    @Test
    void aHostThatFreezesAfterItsLastCheckBlocksItsDeviceForEveryAgentUntilItAnswers() {
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "close")));
        grid.awaitAttempt();
        assertThat(grid.attempts.getFirst().late()).isFalse();

        Objects.requireNonNull(grid.cluster.host("host-1").machine().process()).pause(20 * World.SECOND);
        grid.runSeconds(19);

        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        String id = grid.attempts.getFirst().id();
        assertThatThrownBy(() -> grid.await(grid.client.resolveWithPathClear(CREW, id, false)))
                .hasMessageContaining("may yet act");
        grid.runSeconds(10);
        grid.await(grid.client.create("other", "Crew", "host-1", null));
        grid.await(grid.client
                .sender("ops/other")
                .send("other", grid.script(turn -> turn.effect(Effect.at("host-1", UNIT, "breaker", "open")))));
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED);
        assertThat(grid.attempts).hasSize(1);
    }

    @KnownIssue
    void aRefusalThatDiesWithItsHostIsStillARefusal() {
        grid.nextAttempt = _ -> CompletableFuture.completedFuture(new Connector.Result(false, "interlocked"));
        grid.cluster.network().tap((_, _, frame, _) -> !(frame instanceof HostFrame.Performed));
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "close")));
        grid.awaitAttempt();

        grid.kill("host-1");
        grid.runSeconds(15);

        assertThat(grid.statuses()).hasSize(1);
        rightBehaviour(() -> assertThat(grid.statuses()).containsExactly(REFUSED));
    }

    /** It looks just like a suspension of every machine, after which the command must not act. */
    @Test
    void aJumpOfEveryClockEndsACommand() {
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.at("host-1", GATEWAY, "breaker", "close")));
        grid.runSeconds(1);
        grid.cluster.machines().forEach(machine -> machine.skewClock(120_000_000));
        grid.runSeconds(5);

        grid.cluster.machines().forEach(machine -> machine.skewClock(0));
        grid.failure = null;
        grid.runSeconds(30);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
        assertThat(grid.operated).isEmpty();
    }

    @Test
    void aSuspensionOfEveryMachineStretchesNoDurationAtAHostWhoseClockMissedIt() {
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn ->
                turn.effect(Effect.at("host-1", GATEWAY, "breaker", "close").within(Duration.ofSeconds(30))));
        grid.runSeconds(5);
        assertThat(grid.attempts).isNotEmpty();
        grid.cluster
                .machines()
                .forEach(machine -> Objects.requireNonNull(machine.process()).suspend(60 * World.SECOND));
        grid.runSeconds(59);
        grid.cluster.host("host-1").machine().skewClock(-60_000_000);
        grid.failure = null;
        grid.runSeconds(40);

        assertThat(grid.statuses()).hasSize(1);
        assertThat(grid.operated).isEmpty();
    }

    @KnownIssue
    void aLeaderWhoseClocksBothStoodStillMakesNoNewCommandOld() {
        SimMachine leader = grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine();
        grid.failure = AttemptException.notSent("no connection");
        grid.on(
                "timer",
                turn -> turn.effect(
                        Effect.at("host-1", GATEWAY, "breaker", "close").within(Duration.ofSeconds(40))));
        grid.run(turn -> turn.setTimer("close", Duration.ofSeconds(30)));
        grid.runSeconds(1);
        Objects.requireNonNull(leader.process()).suspend(60 * World.SECOND);
        leader.skewClock(-60_000_000);
        grid.cluster
                .machines()
                .forEach(machine -> Objects.requireNonNull(machine.process()).pause(60 * World.SECOND));
        grid.runSeconds(75);
        grid.failure = null;
        grid.runSeconds(20);

        assertThat(grid.statuses()).hasSize(1);
        rightBehaviour(() -> assertThat(grid.statuses()).containsExactly(CONFIRMED));
    }
}
