package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.Report;
import dev.hopmail.sim.Simulation;

class LateMemoryReportTest {
    /** A change to the protocol may move the fault to another seed. */
    @KnownIssue
    void aReportFromAServersFormerProcessRefusesNothing() {
        Report report = new Simulation(5015).run();

        assertThat(report.passed() || report.describe().contains("is short of memory"))
                .isTrue();
        ExpectedFailure.rightBehaviour(() -> assertThat(report.passed()).isTrue());
    }
}
