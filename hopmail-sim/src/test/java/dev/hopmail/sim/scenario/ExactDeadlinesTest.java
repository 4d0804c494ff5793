package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While all clocks are right, a command gets its whole time and no more. */
class ExactDeadlinesTest {
    private final Substations grid = new Substations(1, 2);
    private final List<Instant> deadlines = new ArrayList<>();

    private Instant now() {
        return Instant.EPOCH.plus(SimMachine.trueMicros(grid.world), ChronoUnit.MICROS);
    }

    private void closeIn(Duration limit, boolean instant) {
        grid.shared = true;
        grid.failure = AttemptException.notSent("no connection");
        grid.on("timer", turn -> {
            Effect close = Effect.shared(GATEWAY, "breaker", "close");
            deadlines.add(turn.now().plus(limit));
            turn.effect(instant ? close.before(deadlines.getLast()) : close.within(limit));
        });
        grid.run(turn -> turn.setTimer("close", Duration.ofMillis(130)));
    }

    private void assertEndsOnTime() {
        int before = grid.outcomes.size();
        assertThat(grid.world.runUntil(() -> grid.outcomes.size() > before, 60 * World.SECOND))
                .isTrue();
        assertThat(now()).isBetween(deadlines.getLast(), deadlines.getLast().plusMillis(500));
    }

    @SuppressWarnings("unchecked")
    private GroupContext<DepotRecord> leading(int depot) {
        return (GroupContext<DepotRecord>)
                grid.cluster.leader(depot).orElseThrow().member();
    }

    private SimMachine leader() {
        return grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTurnThatJoinsAnOpenEntryLosesNoTime(boolean instant) {
        int depot = grid.inspect().location().depot();
        // Nobody waits for these records, so their entry stays open.
        grid.world.repeat(
                World.MILLI, () -> true, () -> leading(depot).proposeLazily(new DepotRecord.Expire("nobody", 1)));
        for (int i = 0; i < 10; i++) {
            closeIn(Duration.ofMillis(300), instant);
            assertEndsOnTime();
            grid.runSeconds(0.5);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextLeadersThatLearntTheTimeOverSlowLinksTakeNoneAway(boolean instant) {
        List<Runnable> mends = grid.cluster.servers().stream()
                .map(server -> grid.cluster.network().lengthen(server.machine(), 20 * World.MILLI))
                .toList();
        grid.runSeconds(30);
        closeIn(Duration.ofSeconds(30), instant);
        grid.runSeconds(1);
        for (int i = 0; i < 3; i++) {
            SimMachine leader = leader();
            leader.kill();
            grid.runSeconds(3);
            grid.cluster.restart(leader);
            grid.runSeconds(3);
        }
        mends.forEach(Runnable::run);
        assertEndsOnTime();
    }
}
