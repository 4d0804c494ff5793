package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.sim.cluster.SimCluster;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A failure cannot be refused, so its text must fit the memory budget by itself. */
class FailureTextsTest {
    private static final List<String> AGENTS = Rig.numbered("a", 600);

    private static long footprint(SimCluster cluster) {
        return cluster.founding().depots().stream()
                .mapToLong(depot -> ((Depot) cluster.leader(depot).orElseThrow().service()).footprint())
                .sum();
    }

    @Test
    void theErrorsOfManyAttemptsAreCountedAndThenCutShort() {
        Substations grid = new Substations(1, 2);
        grid.failure = AttemptException.notSent("HTTP 503 " + "–".repeat(2_000));

        grid.run(turn -> Rig.numbered("meter-", 900)
                .forEach(meter -> turn.effect(Effect.of(Substations.GATEWAY, meter, "shed"))));
        grid.runSeconds(10);

        assertThat(grid.attempts).hasSizeGreaterThan(900);
        assertThat(footprint(grid.cluster)).isBetween(2L << 20, 3L << 20);
    }

    @Test
    void theTextsOfManyPausesAreCountedAndThenCutShort() {
        Rig rig = Rig.forBacklogs();
        rig.on("bad", (turn, _) -> {
            var thrown = new IllegalStateException(turn.self() + " cannot read 0,31 €");
            var frame = new StackTraceElement("deep.".repeat(100) + "Library", "parse", "Library.java", 1);
            thrown.setStackTrace(Collections.nCopies(30, frame).toArray(StackTraceElement[]::new));
            throw thrown;
        });
        AGENTS.forEach(agent -> rig.create(agent, "host-1"));
        long before = footprint(rig.cluster);

        AGENTS.forEach(agent -> rig.send(agent, "bad"));
        rig.runSeconds(10);

        List<String> problems = AGENTS.stream()
                .map(agent -> Objects.requireNonNull(
                                rig.await(rig.client.diagnose(agent)).failure())
                        .error())
                .toList();
        long bytes = problems.stream().mapToLong(text -> 2L * text.length()).sum();
        assertThat(problems).allMatch(text -> text.contains("cannot read")).anyMatch(text -> text.length() > 3_000);
        assertThat(bytes).isLessThan(3 << 20).isLessThan(footprint(rig.cluster) - before);
    }
}
