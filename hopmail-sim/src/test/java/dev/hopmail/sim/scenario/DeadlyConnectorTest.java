package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An effect whose attempts end their hosts ends only a few, and is still there for an operator to decide. */
class DeadlyConnectorTest {
    private final Substations grid = new Substations(1, 2);

    private void command(boolean shared) {
        grid.shared = shared;
        grid.deadly = _ -> true;
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "open")));
        grid.runSeconds(120);
    }

    private void expectPausedAfter(int deaths) {
        assertThat(grid.attempts.size()).as("hosts ended").isEqualTo(deaths);
        assertThat(grid.inspect().phase()).isEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(grid.inspect().problem()).contains(grid.attempts.getLast().id(), GATEWAY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCommandEndsFourHostsAndOneMoreForEachResumption(boolean shared) {
        command(shared);
        expectPausedAfter(4);

        grid.await(grid.client.resume(CREW));
        grid.runSeconds(60);
        expectPausedAfter(5);

        grid.deadly = _ -> false;
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(15);
        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void itCanBeWithdrawn() {
        command(true);
        grid.await(grid.client.withdraw(CREW, grid.attempts.getFirst().id()));
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(5);

        assertThat(grid.attempts.size()).isEqualTo(4);
        assertThat(grid.statuses()).containsExactly(UNKNOWN);
    }

    @Test
    void itHoldsUpNoDrain() {
        command(false);
        expectPausedAfter(4);
        String drained = grid.host();
        assertThat(drained).isEqualTo("host-1");
        grid.cluster.administrator().drain(List.of(drained), true);
        grid.runSeconds(15);

        assertThat(grid.host()).isNotEqualTo(drained);
    }

    @Test
    void anAgentThatPollsADeadlyMeterIsPausedToo() {
        grid.shared = true;
        grid.deadly = _ -> true;
        Consumer<Turn> poll = turn -> turn.read(DeviceRead.of(GATEWAY, "meter").within(Duration.ofSeconds(60)));
        grid.on("meter", poll);
        grid.run(poll);
        grid.runSeconds(180);

        expectPausedAfter(4);
    }

    @Test
    void threeDeathsCostOnlyTime() {
        grid.shared = true;
        grid.deadly = _ -> grid.attempts.size() <= 3;
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "open")));
        grid.runSeconds(60);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }
}
