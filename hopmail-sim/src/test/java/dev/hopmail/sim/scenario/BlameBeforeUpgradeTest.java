package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Release;
import dev.hopmail.core.uplink.Crash;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Killers are paused at the level below too, where no host can tell of a crash. */
class BlameBeforeUpgradeTest extends BlameTest {
    @Override
    Release release() {
        return Release.firstOf(Crash.LEVEL - 1);
    }

    @Test
    void furtherLossesDoNotKeepAnAgentWithABacklogSuspectedForLonger() {
        rig.allowBlocking();
        createToStay("busy");
        rig.on("job", (_, _) -> Fiber.sleep(World.MILLI));
        rig.await(rig.client.pause("busy"));
        Stream.generate(() -> rig.sender.send("busy", "job"))
                .limit(3_000)
                .toList()
                .forEach(rig::await);
        AtomicInteger announced = new AtomicInteger();
        rig.network.tap((_, _, frame, _) -> announced.addAndGet(frame instanceof HostFrame.Starting ? 1 : 0) >= 0);
        rig.await(rig.client.resume("busy"));

        for (int loss = 0; loss < 3; loss++) {
            int handled = announced.get();
            rig.until(() -> killed.size() < 2 || announced.get() > handled + 150);
            kill(rig.cluster.host("host-1"));
            rig.runSeconds(1.05);
            rig.until(rig.cluster.host("host-1")::ready);
        }
        rig.until(() -> rig.inspect("busy").mailbox() == 0);

        assertThat(announced).hasValueBetween(150, 260);
    }
}
