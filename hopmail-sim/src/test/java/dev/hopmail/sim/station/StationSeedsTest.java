package dev.hopmail.sim.station;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.Report;
import dev.hopmail.sim.Seeds;
import dev.hopmail.sim.Tally;
import org.junit.jupiter.api.Test;

class StationSeedsTest {
    @Test
    void eachEventTakesEffectOnceAndInOrderOrAGapStandsInItsPlace() {
        Tally tally = new Tally();
        new Seeds(1, 48).run(2, seed -> new StationSimulation(seed).run(), report -> {
            tally.add(report);
            return report.passed();
        });
        assertThat(tally.failures()).map(Report::describe).isEmpty();
        assertThat(tally.paths())
                .containsKeys(
                        "a station repeated events", "a spool's disk failed", "a spool was emptied", "a device moved");
    }
}
