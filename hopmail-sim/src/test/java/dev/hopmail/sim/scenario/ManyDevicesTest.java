package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.hopmail.api.Effect;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.sim.world.World;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated time passes however long a step takes, so a depot's work is measured by what it allocates. */
class ManyDevicesTest {
    private static final int COMMANDS = 4_000;

    private static long workFor(int agents, boolean hop) {
        Rig rig = new Rig();
        rig.breakerDelay = 100 * World.MILLI;
        rig.on("shed", (turn, _) -> {
            for (String meter : Rig.numbered(turn.self() + "-", COMMANDS / agents)) {
                turn.effect(Effect.of("breaker", meter, false).at("host-1"));
            }
            if (hop) {
                turn.hop("host-2");
            }
        });
        List<String> shedders = Rig.numbered("shedder-", agents);
        shedders.forEach(name -> rig.create(name, "host-1"));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        shedders.forEach(name -> rig.send(name, "shed"));
        rig.until(() -> rig.breakerActions.size() == COMMANDS && rig.sum(DepotStatus::effects) == 0);
        rig.until(() -> rig.hostOf("shedder-0").equals(hop ? "host-2" : "host-1"));
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneAgentsCommandsCostNoMoreThanTheSameFromAHundred(boolean hop) {
        assertThat(workFor(1, hop)).isLessThan(3 * workFor(100, hop));
    }
}
