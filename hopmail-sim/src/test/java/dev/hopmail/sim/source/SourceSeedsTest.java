package dev.hopmail.sim.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.Report;
import dev.hopmail.sim.Seeds;
import dev.hopmail.sim.Tally;
import org.junit.jupiter.api.Test;

class SourceSeedsTest {
    @Test
    void eachRecordTakesEffectOnceAndInOrderUnderFaults() {
        Tally tally = new Tally();
        new Seeds(1, 24).run(2, seed -> new SourceSimulation(seed).run(), report -> {
            tally.add(report);
            return report.passed();
        });
        assertThat(tally.failures()).map(Report::describe).isEmpty();
        assertThat(tally.paths())
                .containsKeys(
                        "a log was cut",
                        "a device restarted",
                        "a gap was reported",
                        "an upgrade was finalised",
                        "source told DUPLICATE",
                        "source told OUT_OF_ORDER",
                        "source told RETIRED",
                        "source told WENT_BACK");
    }

    @Test
    void recordsWithNoTimeDoSoTooAndAWholeReplayMakesNoDeadLetter() {
        Tally tally = new Tally();
        new Seeds(25, 30).run(2, seed -> new SourceSimulation(seed).untimed().run(), report -> {
            tally.add(report);
            return report.passed();
        });
        assertThat(tally.failures()).map(Report::describe).isEmpty();
        assertThat(tally.paths()).containsKey("source told DUPLICATE");
    }
}
