package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.sim.world.World;
import org.junit.jupiter.api.Test;

class ArrivalCauseTest {
    private final Rig rig = new Rig();

    @Test
    void anAgentWhoseArrivalWasCommittingWhenItsHostDiedHearsThatItWasRecovered() {
        rig.create("a", "host-1");
        rig.runSeconds(2);
        rig.on("hop", (turn, _) -> turn.hop("host-2"));
        rig.on("arrival", (turn, host) -> {
            if (turn.host().equals("host-2")) {
                Runnable mend = rig.drop(frame -> frame instanceof LogFrame);
                rig.world.after(20 * World.MILLI, host.machine()::kill);
                rig.world.after(150 * World.MILLI, mend);
            }
        });
        rig.send("a", "hop");
        rig.runSeconds(5);

        assertThat(rig.inspect("a").turns()).isEqualTo(4);
        assertThat(rig.inspect("a").trail())
                .extracting(AgentInfo.Hop::cause)
                .endsWith(Arrival.Cause.HOPPED, Arrival.Cause.RECOVERED);
    }
}
