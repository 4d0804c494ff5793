package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.Report;
import dev.hopmail.sim.Simulation;

/** Seeds that fail, and have no scenario of their own. */
final class FailingSeedsTest {
    @KnownIssue
    void everyAppliedLetterComesFromATurnThatWasSeenToCommit() {
        passes(1150);
    }

    @KnownIssue
    void theAuditOutlastsADamagedSpillFile() {
        passes(10905);
    }

    private static void passes(long seed) {
        Report report = new Simulation(seed).run();
        rightBehaviour(() -> assertThat(report.failure()).isNull());
    }
}
