package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links end with the certificates that opened them. */
class RenewalTest {
    private final Substations grid = new Substations(1, 2);
    private final SimMachine host = grid.cluster.host("host-1").machine();

    private static void expire(SimMachine machine) {
        Objects.requireNonNull(machine.process()).expireLinks();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHostKeepsItsAgentsAndTheirCommands(boolean allAtOnce) {
        List<String> arrivals = new ArrayList<>();
        grid.on("arrival", turn -> arrivals.add(turn.host()));
        grid.cluster.network().lengthen(host, 30 * World.MILLI);
        grid.answerNanos = 4 * World.SECOND;
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        grid.awaitAttempt();

        (allAtOnce ? grid.cluster.machines() : List.of(host)).forEach(RenewalTest::expire);
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "close")));
        grid.runSeconds(15);

        assertThat(arrivals).isEmpty();
        assertThat(grid.statuses()).containsExactly(CONFIRMED, CONFIRMED);
        assertThat(grid.operated).containsExactly("open@host-1", "close@host-1");
    }

    @Test
    void aRenewedServerIsNotReportedDown() {
        grid.runSeconds(5);
        expire(grid.cluster.servers().stream()
                .filter(server -> !grid.cluster
                        .leadingServer(ClusterMap.ROSTER)
                        .orElseThrow()
                        .equals(server))
                .findFirst()
                .orElseThrow()
                .machine());
        grid.runSeconds(10);

        assertThat(grid.await(grid.client.events()))
                .noneMatch(event -> event.kind().equals("server-down"));
    }

    @Test
    void aHostThatDoesNotDialAgainIsDeclaredDown() {
        expire(host);
        host.cutPower();
        grid.runSeconds(5);

        assertThat(grid.host()).isNotEqualTo("host-1");
    }
}
