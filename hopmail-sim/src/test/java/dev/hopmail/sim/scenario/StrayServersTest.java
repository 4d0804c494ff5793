package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No restore begins an era while servers that it cannot reach could serve the old one. */
class StrayServersTest {
    private final Rig rig = new Rig(9, 6, 2, Tuning.DEFAULT);
    private final Backup backup = new Backup(rig.cluster);

    private List<SimMachine> silence(int members) {
        List<SimMachine> silent = rig.cluster.servers().stream()
                .filter(server -> server.members().containsKey(rig.depotOf("host-1")))
                .map(SimServer::machine)
                .limit(members)
                .toList();
        rig.network.tap((from, _, frame, _) -> !(frame instanceof CallFrame.Return && silent.contains(from)));
        return silent;
    }

    @Test
    void aDepotsSilentMajorityMustBeSwitchedOffFirst() {
        List<SimMachine> silent = silence(2);

        assertThatThrownBy(backup::restore)
                .hasMessageContaining("--switched-off " + silent.getFirst().name() + ","
                        + silent.getLast().name() + ".");

        silent.forEach(SimMachine::kill);
        assertThat(backup.restore().servers()).hasSize(7);
    }

    @Test
    void aSilentMinorityCanServeNothing() {
        var _ = silence(1);

        assertThat(backup.restore().servers()).hasSize(8);
    }
}
