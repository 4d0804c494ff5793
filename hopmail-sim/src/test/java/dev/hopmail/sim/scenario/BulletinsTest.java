package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.route.RouteFrame;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class BulletinsTest {
    private static final int HOPS = 6;

    private final Rig rig = new Rig(4, 1, Tuning.DEFAULT);

    private long detours() {
        return rig.count(Counter.POINTERS_FOLLOWED) + rig.count(Counter.HOME_LOOKUPS);
    }

    private long detoursOfMailAfterEachHop() {
        rig.on("write", (turn, _) -> turn.send("rover", "letter"));
        rig.create("writer", "host-1");
        rig.create("rover", "host-4");
        rig.send("writer", "write");
        rig.awaitDiary("rover", 1);
        long detours = 0;
        for (int hop = 0; hop < HOPS; hop++) {
            rig.move("rover", "host-" + (2 + hop % 3));
            rig.runSeconds(0.2);
            long before = detours();
            rig.send("writer", "write");
            rig.runSeconds(0.2);
            detours += detours() - before;
        }
        assertThat(rig.diary("rover")).isEqualTo(Collections.nCopies(1 + HOPS, "letter"));
        return detours;
    }

    @Test
    void mailGoesStraightToAnAgentThatHasJustHopped() {
        assertThat(detoursOfMailAfterEachHop()).isZero();
    }

    @Test
    void aLostBulletinCostsOnlyADetour() {
        rig.drop(frame -> frame instanceof RouteFrame.Bulletin);
        assertThat(detoursOfMailAfterEachHop()).isEqualTo(HOPS);
    }
}
