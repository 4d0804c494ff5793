package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.node.Tuning;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Trouble that nobody was watching must still leave a trace, and name its cause. */
class ShortAlertsTest {
    private final Rig rig = new Rig(
            3, 3, 2, 2, Tuning.DEFAULT, cluster -> cluster.servers().forEach(server -> server.memory(16 << 20)));

    @Test
    void aPauseThatEndsAtOnceIsAnEvent() {
        rig.create("crew", "host-1");
        rig.await(rig.client.pause("crew"));
        rig.await(rig.client.resume("crew"));

        assertThat(laterEvents()).containsSubsequence("paused crew", "alert-ended crew");
    }

    @KnownIssue
    void aShortWaitForAnUnknownReceiverIsAnEvent() {
        rig.on("arrival", (turn, _) -> turn.send("late", "hello"));
        rig.create("crew", "host-1");
        rig.until(() -> rig.alerts().contains("unknown-receiver crew"));
        rig.create("late", "host-1");

        List<String> events = laterEvents();
        ExpectedFailure.rightBehaviour(() -> assertThat(events).contains("unknown-receiver crew"));
    }

    @Test
    void aTurnThatIsLargerThanAllSpareRoomRaisesTheMemoryAlert() {
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("large"), new byte[14 << 20]));
        rig.create("crew", "host-1");
        rig.send("crew", "grow");
        rig.until(() -> rig.alerts().contains("memory-held crew"));

        assertThat(rig.alerts()).contains("memory group-" + rig.depotOf("host-1"));
    }

    private List<String> laterEvents() {
        rig.runSeconds(6);
        return rig.await(rig.client.events()).stream()
                .map(event -> event.kind() + " " + event.subject())
                .toList();
    }
}
