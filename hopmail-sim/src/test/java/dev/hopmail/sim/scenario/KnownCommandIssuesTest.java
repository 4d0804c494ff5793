package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Commands that act late or expire early, where nothing that a host can see tells what is right. */
class KnownCommandIssuesTest {
    private final Substations grid = new Substations(1, 2);

    @KnownIssue
    void aHostThatFreezesAfterItsLastCheckWritesBeforeItsAgentIsMoved() {
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "close")));
        grid.awaitAttempt();
        assertThat(grid.attempts.getFirst().late()).isFalse();

        Objects.requireNonNull(grid.cluster.host("host-1").machine().process()).pause(20 * World.SECOND);
        grid.runSeconds(19);

        assertThat(grid.statuses()).isSubsetOf(UNKNOWN);
        String host = grid.host();
        rightBehaviour(() -> assertThat(host).isEqualTo("host-1"));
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

    @KnownIssue
    void aCommandOutlastsAJumpOfEveryClock() {
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.at("host-1", GATEWAY, "breaker", "close")));
        grid.runSeconds(1);
        grid.cluster.machines().forEach(machine -> machine.skewClock(120_000_000));
        grid.runSeconds(5);

        grid.cluster.machines().forEach(machine -> machine.skewClock(0));
        grid.failure = null;
        grid.runSeconds(30);

        rightBehaviour(() -> assertThat(grid.statuses()).containsExactly(CONFIRMED));
    }

    @KnownIssue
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
        rightBehaviour(() -> assertThat(grid.operated).isEmpty());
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
