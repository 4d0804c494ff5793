package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every server goes back to before a host passed through a district, of whose last mail it is the only witness. */
class PassedDepotTest {
    private final Rig rig = new Rig(3, 1, Tuning.DEFAULT);
    private final int passed = rig.depotOf("host-2");

    private void moveHostTo(int depot) {
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of("host-1"), depot)));
        rig.runSeconds(10);
    }

    @BeforeEach
    void passThroughAndGoBack() {
        rig.create("a", "host-1");
        rig.machine("host-2").kill();
        rig.runSeconds(2);
        Map<SimServer, Folder> images = new LinkedHashMap<>();
        rig.cluster
                .servers()
                .forEach(server -> images.put(server, server.folder().copy()));
        moveHostTo(passed);
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 1);
        moveHostTo(rig.depotOf("host-3"));
        images.keySet().forEach(server -> server.machine().cutPower());
        images.forEach(SimServer::swapFolder);
        images.keySet().forEach(server -> rig.cluster.restart(server.machine()));
    }

    @Test
    void theHostHaltsItsDepot() {
        rig.runSeconds(30);

        assertThat(Images.halt(rig.cluster, passed)).startsWith("host-1");
    }

    @Test
    void andDoesSoAfterItsOwnRestart() {
        rig.machine("host-1").kill();
        rig.cluster.restart(rig.machine("host-1"));
        rig.runSeconds(30);

        assertThat(Images.halt(rig.cluster, passed)).startsWith("host-1");
    }
}
