package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rules that draw a few from many still find the one that counts. */
class SparseFleetTest {
    @Test
    void aDrainFindsTheOneOtherHostThatRuns() {
        Rig rig = new Rig(1_000, 250, Tuning.DEFAULT);
        List<String> running = List.of("host-1", "host-1000");
        rig.cluster.hosts().stream()
                .map(SimHost::machine)
                .filter(host -> !running.contains(host.name()))
                .forEach(host -> host.kill());
        List<String> agents = Rig.numbered("a", 300);
        agents.stream()
                .map(agent -> rig.client.create(agent, Rig.TYPE, "host-1", null))
                .toList()
                .forEach(rig::await);
        rig.runSeconds(15);

        rig.cluster.administrator().drain(List.of("host-1"), true);

        rig.runSeconds(1);
        int depot = rig.depotOf("host-1000");
        assertThat(rig.leaderOf(depot).members().get(depot).service().agents()).isEqualTo(agents.size());
    }

    @Test
    void aDepotThatGoesBackAmongManyGroupsIsHaltedThoughFewHaveItsLastLandmark() {
        Rig rig = new Rig(9, 40, 1, Tuning.DEFAULT);
        int depot = rig.depotOf("host-1");
        rig.create("a", "host-1");
        rig.runSeconds(2);
        Images images = new Images(rig.cluster, depot);
        rig.send("a", "acknowledged");
        rig.machine("host-1").cutPower();
        rig.runSeconds(1.4);

        images.putBack();

        rig.until(() -> Images.halt(rig.cluster, depot).startsWith("server-"));
    }
}
