package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.uplink.HostFrame;
import org.junit.jupiter.api.Test;

class LargeLoadTest {
    private final Rig rig = new Rig();

    @Test
    void aLargeAgentLoadsAsFastAsItsHostTakesItAndAtASteadyRateIfNoWordComes() {
        rig.create("a", "host-1");
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("bulk"), new byte[8 << 20]));
        rig.await(rig.sender.ask("a", "grow"));
        assertThat(rig.depotOf("host-2")).isEqualTo(rig.depotOf("host-1"));

        // Each line must have proved wide.
        nanosToAnswerOn("host-2");
        nanosToAnswerOn("host-1");

        long prompted = nanosToAnswerOn("host-2");
        rig.drop(frame -> frame instanceof HostFrame.TookPiece);
        assertThat(prompted).isLessThan(nanosToAnswerOn("host-1") * 2 / 3);
    }

    private long nanosToAnswerOn(String host) {
        long start = rig.world.now();
        rig.move("a", host);
        rig.await(rig.sender.ask("a", "there"));
        return rig.world.now() - start;
    }
}
