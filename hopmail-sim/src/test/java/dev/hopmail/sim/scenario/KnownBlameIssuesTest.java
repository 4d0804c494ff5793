package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** What no rule on hosts' deaths can get right. journal/whom-to-blame.md says why. */
class KnownBlameIssuesTest {
    private final Rig rig = new Rig();

    @KnownIssue
    void crashesThatBelongToNoHandlerDoNotPauseTheOnlyBusyAgent() {
        CrashReportsTest.crashWhileBusy(rig, List.of("sound"), 4);
        List<String> alerts = rig.alerts();

        rightBehaviour(() -> assertThat(alerts).doesNotContain("paused sound"));
    }
}
