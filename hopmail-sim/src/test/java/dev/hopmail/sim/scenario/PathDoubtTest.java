package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.sim.world.World;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that got no final answer may wait in a proxy, which only an operator can rule out. */
class PathDoubtTest {
    private final Substations grid = new Substations(1, 2);
    private final CompletableFuture<Connector.Result> answer = new CompletableFuture<>();

    private String command(String connector) {
        grid.nextAttempt = _ -> answer;
        grid.run(turn -> turn.effect(Effect.of(connector, "breaker", "close")));
        grid.awaitAttempt();
        return grid.attempts.getFirst().id();
    }

    private void freezeHost() {
        Objects.requireNonNull(grid.cluster.host("host-1").machine().process()).pause(15 * World.SECOND);
        grid.runSeconds(16);
    }

    private void expectDoubt(String id, boolean doubted) {
        grid.runSeconds(5);
        if (doubted) {
            assertThatThrownBy(() -> grid.await(grid.client.resolve(CREW, id, false)))
                    .hasMessageContaining("--path-is-clear");
            assertThatThrownBy(() -> grid.await(grid.client.resolveWithHostOff(CREW, id)))
                    .hasMessageContaining("--path-is-clear");
        }
        grid.await(doubted ? grid.client.resolveWithPathClear(CREW, id, false) : grid.client.resolve(CREW, id, false));
        grid.runSeconds(1);
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED);
    }

    @Test
    void aTimeoutLeavesItInDoubt() {
        String id = command(Substations.UNIT);
        answer.completeExceptionally(AttemptException.uncertain("HTTP 504"));

        expectDoubt(id, true);
    }

    @Test
    void aRestartedHostCannotSayWhatItSent() {
        String id = command(Substations.UNIT);
        grid.kill("host-1");
        grid.restart("host-1");

        expectDoubt(id, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHostThatWakesCan(boolean sent) {
        String id = command(Substations.UNIT);
        freezeHost();
        answer.completeExceptionally(sent ? AttemptException.uncertain("no answer") : AttemptException.notSent("late"));

        expectDoubt(id, sent);
    }
}
