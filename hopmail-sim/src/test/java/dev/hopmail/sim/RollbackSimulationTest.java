package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RollbackSimulationTest {
    /** For a longer hunt, give a range in {@code -Drollback.seeds}. */
    @Test
    void noGroupServesOnceAWitnessOfALostEntryHasReachedIt() {
        Tally tally = new Tally();
        int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
        Seeds.parse(System.getProperty("rollback.seeds", "1-60"))
                .run(threads, seed -> new RollbackSimulation(seed).run(), report -> {
                    tally.add(report);
                    return true;
                });

        assertThat(tally.failures())
                .map(report -> report.describe().replace(report.replayCommand(), "-Drollback.seeds=" + report.seed()))
                .isEmpty();
        assertThat(tally.paths()).containsKeys("halted Depot", "halted Home", "halted Roster", "bad disks trusted");
    }
}
