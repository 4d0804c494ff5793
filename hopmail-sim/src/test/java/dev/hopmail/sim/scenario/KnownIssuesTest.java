package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import java.time.Duration;
import java.util.List;

/** The open bugs of docs/known-issues.md. Once one is fixed, its case moves beside the other tests of its mechanism. */
class KnownIssuesTest {
    @KnownIssue
    void aTimerThatWouldFreeMemoryFiresWhileAnotherWaitsForIt() {
        Rig rig = new Rig();
        WaitsEndTest.limitMemory(rig, 8 << 20);
        rig.create("collector", "host-1");
        rig.on("begin", (turn, _) -> {
            turn.set(StateKey.bytes("old"), new byte[3_500_000]);
            turn.setTimer("sample", Duration.ofSeconds(3));
            turn.setTimer("flush", Duration.ofSeconds(5));
        });
        rig.on("timer sample", (turn, _) -> turn.set(StateKey.bytes("new"), new byte[3_500_000]));
        rig.on("timer flush", (turn, _) -> turn.remove(StateKey.bytes("old")));
        rig.await(rig.sender.ask("collector", "begin"));
        rig.runSeconds(30);

        List<String> alerts = rig.alerts();
        rightBehaviour(() -> assertThat(alerts).doesNotContain("memory-held collector"));
    }
}
