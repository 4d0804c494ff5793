package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host starts a command only under a lease, and loses the command's agent only once that is over. */
class LeaseTest {
    private final Substations grid = new Substations(1, 6);
    private final SimMachine host = grid.cluster.host("host-1").machine();
    private final List<SimMachine> servers =
            grid.cluster.servers().stream().map(SimServer::machine).toList();
    private final CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
    private boolean fenced;

    /** Gives a command that waits in its connector. */
    private Connector.Command queued() {
        grid.on("arrival", _ -> fenced = true);
        grid.nextAttempt = _ -> answer;
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        grid.awaitAttempt();
        return grid.attempts.getFirst();
    }

    private void awaitFence() {
        grid.world.runUntil(() -> fenced, 20 * World.SECOND);
        assertThat(fenced).isTrue();
    }

    @Test
    void anOrderThatArrivesAfterTheFenceStartsNothing() {
        grid.on("arrival", _ -> fenced = true);
        grid.cluster.network().tap((_, _, frame, _) -> {
            if (frame instanceof HostFrame.Turned) {
                var _ = grid.cluster.network().lengthen(host, 2_600 * World.MILLI);
            }
            return true;
        });

        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        awaitFence();
        grid.runSeconds(2);

        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void aClosedLinkDoesNotEndTheLeaseEarly() {
        Connector.Command command = queued();

        // To the depot this is the same as a reset that the host has not heard of.
        host.kill();
        awaitFence();

        assertThat(command.late()).isTrue();
    }

    @Test
    void aSecondProcessGivesNoAttemptUpWhileTheFirstMayStartIt() {
        Connector.Command command = queued();

        host.kill();
        grid.restart("host-1");
        grid.world.runUntil(() -> !grid.outcomes.isEmpty(), 20 * World.SECOND);

        assertThat(grid.outcomes).isNotEmpty();
        assertThat(command.late()).isTrue();
    }

    @Test
    void aLeaderWithoutItsQuorumRenewsNothing() {
        Connector.Command command = queued();
        SimMachine leader = grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine();
        List<SimMachine> others =
                servers.stream().filter(server -> !server.equals(leader)).toList();

        var _ = grid.cluster.network().partition(List.of(host, leader), others, true);
        awaitFence();

        assertThat(command.late()).isTrue();
    }

    @Test
    void timeThatOnlyTheWallClockShowsEndsTheLeaseAndCostsOnlyThatAttempt() {
        Connector.Command command = queued();

        host.skewClock(12_000_000);
        assertThat(command.late()).isTrue();
        answer.completeExceptionally(AttemptException.notSent("it is late"));
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(grid.operated).containsExactly("open@host-1");
    }

    @Test
    void anOrderThatWasLostWithItsLinkLeavesNoDoubt() {
        grid.run(Turn::stay);
        Network.Tap lose = (_, _, frame, _) -> !(frame instanceof DepotFrame.Perform);
        grid.cluster.network().tap(lose);
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        grid.runSeconds(0.2);

        grid.cluster.network().untap(lose);
        Objects.requireNonNull(host.process()).breakLinks(1);
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(grid.operated).containsExactly("open@host-1");
    }

    @Test
    void aConfirmationThatCouldNotBeReportedOutlastsARestart() {
        Connector.Command command = queued();
        Runnable mend = grid.cluster.network().partition(List.of(host), servers, true);
        awaitFence();
        answer.complete(new Connector.Result(true, ""));
        grid.runSeconds(10);

        host.kill();
        grid.restart("host-1");
        mend.run();
        grid.runSeconds(10);

        assertThatThrownBy(() -> grid.await(grid.client.resolve(Substations.CREW, command.id(), false)))
                .hasMessageContaining("the device confirmed it to host-1");
    }

    /** Gradually, so that it is never silent for long. */
    private void slowLineTo(int millisEachWay) {
        for (int millis = 100; millis <= millisEachWay; millis += 100) {
            var _ = grid.cluster.network().lengthen(host, 100 * World.MILLI);
            grid.runSeconds(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1_100, 4_000, 8_000})
    void aHostOnASlowLineWorksItsDevices(int millisEachWay) {
        slowLineTo(millisEachWay);

        grid.run(turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker", "open")));
        grid.runSeconds(12 * millisEachWay / 1_000.0);

        assertThat(grid.operated).containsExactly("open@host-1");
    }

    @Test
    void aSlowLineCostsACommandOnlyOneAttempt() {
        slowLineTo(2_500);

        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open").within(Duration.ofSeconds(15))));
        grid.runSeconds(30);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void aLongerLeaseIsOutlastedToo() {
        slowLineTo(1_100);
        grid.on("arrival", _ -> fenced = true);
        grid.nextAttempt = _ -> answer;
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        grid.runSeconds(15);
        assertThat(grid.attempts).singleElement().matches(command -> !command.late());

        host.kill();
        awaitFence();

        assertThat(grid.attempts).singleElement().matches(Connector.Command::late);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600})
    void theLeaseNeverLapsesOnASoundLine(int millisEachWay) {
        var _ = grid.cluster.network().lengthen(host, millisEachWay * World.MILLI);
        grid.runSeconds(5);
        grid.nextAttempt = _ -> answer;
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        grid.runSeconds(5);

        grid.world.runUntil(grid.attempts.getFirst()::late, 15 * World.SECOND);

        assertThat(grid.attempts).singleElement().matches(command -> !command.late());
    }
}
