package dev.hopmail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TwoSitesSimulationTest {
    /** For a longer hunt, give a range in {@code -Dsites.seeds}. */
    @Test
    void everyPromiseHoldsThroughTheLossOfEitherSite() {
        Tally tally = Hunt.run("sites.seeds", "1-2", seed -> new TwoSitesSimulation(seed).run());

        assertThat(tally.paths()).containsKey("a failover ends in time");
    }
}
