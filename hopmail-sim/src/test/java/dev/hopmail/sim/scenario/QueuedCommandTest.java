package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that waits in its connector is not sent by a host that may have lost its agent. */
class QueuedCommandTest {
    private final Substations grid = new Substations(1, 2);
    private final SimMachine host = grid.cluster.host("host-1").machine();
    private final SimProcess process = Objects.requireNonNull(host.process());
    private final List<SimMachine> servers =
            grid.cluster.servers().stream().map(SimServer::machine).toList();

    private void queueFor(double seconds) {
        grid.nextAttempt = command -> {
            CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
            process.background((long) (seconds * World.SECOND), () -> {
                if (command.late()) {
                    answer.completeExceptionally(AttemptException.notSent("not sent"));
                } else {
                    grid.operated.add("from the queue");
                    answer.complete(new Connector.Result(true, ""));
                }
            });
            return answer;
        };
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        grid.awaitAttempt();
    }

    private void expectNothingSent() {
        grid.runSeconds(25);
        assertThat(grid.operated).isEmpty();
        grid.await(grid.client.resolve(CREW, grid.attempts.getFirst().id(), false));
        grid.runSeconds(1);
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 10.1, 10.9, 20})
    void aHostThatFrozeSendsNothingHoweverSoonItsLineIsFree(double seconds) {
        queueFor(seconds);
        process.pause(10 * World.SECOND);

        expectNothingSent();
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 4, 20})
    void norDoesOneThatWasCutOff(double seconds) {
        queueFor(seconds);
        Runnable mend = grid.cluster.network().partition(List.of(host), servers, true);
        grid.runSeconds(10);
        mend.run();

        expectNothingSent();
    }

    @Test
    void anAgentThatComesBackSendsItUnderItsNewIncarnation() {
        queueFor(15);
        process.pause(5 * World.SECOND);
        grid.runSeconds(20);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(grid.operated).containsExactly("open@host-1");
    }

    @Test
    void aChangeOfLeaderCallsNothingOff() {
        queueFor(10);
        grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine()
                .kill();
        grid.runSeconds(15);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(grid.operated).containsExactly("from the queue");
    }

    @Test
    void oneThatWasCalledOffComesAgainIfItsAgentIsStillThere() {
        queueFor(3);
        servers.forEach(server -> Objects.requireNonNull(server.process()).pause(5 * World.SECOND));
        grid.runSeconds(15);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(grid.operated).containsExactly("open@host-1");
    }
}
