package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.sim.cluster.SimServer;
import org.junit.jupiter.api.Test;

class LateMemoryReportTest {
    private static final long SMALL = 64;

    private final Rig rig = new Rig();

    private void restart(SimServer server, long memory) {
        server.memory(memory);
        server.machine().kill();
        rig.cluster.restart(server.machine());
        rig.runSeconds(5);
    }

    @Test
    void aReportFromAServersFormerProcessRefusesNothing() {
        rig.create("a", "host-1");
        SimServer leader = rig.leaderOf(rig.depotOf("host-1"));
        SimServer other = rig.cluster.servers().stream()
                .filter(server -> server != leader)
                .findFirst()
                .orElseThrow();
        Runnable deliver =
                rig.network.hold(frame -> frame instanceof GroupFrame.MemoryUse use && use.budget() == SMALL);
        restart(other, SMALL);
        // Its links stay open at their other ends, as after a power cut.
        other.machine().cutPower();
        other.memory(SimServer.AMPLE_MEMORY);
        rig.cluster.restart(other.machine());
        rig.runSeconds(2.5);
        deliver.run();
        rig.runSeconds(0.05);

        assertThat(rig.alerts()).noneMatch(alert -> alert.startsWith("memory"));
        rig.send("a", "hello");
    }
}
