package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BroadcastSimulationTest {
    /** For a longer hunt, give a range in {@code -Dbroadcast.seeds}. */
    @Test
    void eachSteadyMatchIsFoundAndReachedOnce() {
        Tally tally = Hunt.run("broadcast.seeds", "1-24", seed -> new BroadcastSimulation(seed).run());

        assertThat(tally.paths())
                .containsKeys(
                        "search answered",
                        "broadcast letter returned",
                        "broadcast made only by its repeat",
                        "spare courier");
    }
}
