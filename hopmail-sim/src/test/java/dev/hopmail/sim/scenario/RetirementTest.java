package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.route.Body;
import org.junit.jupiter.api.Test;

class RetirementTest {
    @Test
    void aMessageThatRetiredItsReceiverDoesNotComeBackThoughItsAnswerWasLost() {
        Rig rig = Rig.brisk();
        rig.create("sender", "host-1");
        rig.create("receiver", "host-3");
        rig.on("go", (turn, _) -> turn.send("receiver", "last"));
        rig.on("last", (turn, _) -> turn.retire());
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Response.class));
        rig.send("sender", "go");
        rig.runSeconds(5);
        assertThat(rig.inspect("sender").outbox()).isOne();

        mend.run();
        rig.until(() -> rig.inspect("sender").outbox() == 0);
        assertThat(rig.diary("sender")).containsExactly("go");
    }
}
