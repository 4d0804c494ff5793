package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RollbackSimulationTest {
    /** For a longer hunt, give a range in {@code -Drollback.seeds}. */
    @Test
    void noGroupServesOnceAWitnessOfALostEntryHasReachedIt() {
        Tally tally = Hunt.run("rollback.seeds", "1-60", seed -> new RollbackSimulation(seed).run());

        assertThat(tally.paths()).containsKeys("halted Depot", "halted Home", "halted Roster", "bad disks trusted");
    }
}
