package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StepSimulationTest {
    /** For a longer hunt, give a range in {@code -Dsteps.seeds}. */
    @Test
    void eachWaitRunsItsStepOnceThroughCrashesAndHops() {
        Tally tally = Hunt.run("steps.seeds", "1-12", seed -> new StepSimulation(seed).run());

        assertThat(tally.paths())
                .containsKeys(
                        "step after OK",
                        "step after TIMED_OUT",
                        "step after RETURNED",
                        "step after REJECTED",
                        "step after REFUSED",
                        "step after UNKNOWN",
                        "timely answer waits until its limit",
                        "step on another host",
                        "step ran again");
    }
}
