package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CanarySimulationTest {
    /** For a longer hunt, give a range in {@code -Dcanary.seeds}. */
    @Test
    void aGoodCandidateIsPromotedAndNoOtherPassesItsFirstStep() {
        Tally tally = Hunt.run("canary.seeds", "1-24", seed -> new CanarySimulation(seed).run());

        assertThat(tally.paths())
                .containsKeys("canary GOOD", "canary FAILS_FOR_ALL", "canary FAILS_FOR_ONE", "canary NEVER_LOADS");
    }
}
