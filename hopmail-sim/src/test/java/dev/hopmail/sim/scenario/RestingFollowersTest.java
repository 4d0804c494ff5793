package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A leader turns slow while every other member rests for having been slow before. */
class RestingFollowersTest {
    @Test
    void aDepotLeavesEachServerAsTheirLinesTurnLongInTurn() {
        Rig rig = new Rig();
        int depot = rig.depotOf("host-1");
        Rig.Reaction tick = (turn, _) -> turn.setTimer("tick", Duration.ofMillis(20));
        rig.on("arrival", tick);
        rig.on("timer tick", tick);
        rig.create("writer", "host-1");

        for (int spell = 1; spell <= 8; spell++) {
            rig.runSeconds(15);
            SimServer slow = rig.leaderOf(depot);
            Runnable mend = rig.network.lengthen(slow.machine(), 15 * World.MILLI);
            rig.runSeconds(10);
            String leader = rig.leaderOf(depot).machine().name();
            assertThat(leader)
                    .as("in spell " + spell)
                    .isNotEqualTo(slow.machine().name());
            mend.run();
        }
    }
}
