package dev.hopmail.sim.register;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.Report;
import dev.hopmail.sim.Seeds;
import dev.hopmail.sim.Tally;
import org.junit.jupiter.api.Test;

class RegisterSeedsTest {
    @Test
    void holdsAndUnknownOutcomesFollowTheirDevices() {
        Tally tally = new Tally();
        new Seeds(1, 30).run(2, seed -> new RegisterSimulation(seed).run(), report -> {
            tally.add(report);
            return report.passed();
        });
        assertThat(tally.failures()).map(Report::describe).isEmpty();
        assertThat(tally.paths())
                .containsKeys(
                        "a device was commanded",
                        "a barred device moved",
                        "a host was removed",
                        "an order about devices was refused");
    }
}
