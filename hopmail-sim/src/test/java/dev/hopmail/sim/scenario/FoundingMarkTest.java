package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every server loses its data while no host runs, and an operator founds the cluster again. But some keep their founding marks. */
class FoundingMarkTest {
    private final Rig rig = new Rig(2, 1, Tuning.DEFAULT);
    private final List<SimServer> servers = rig.cluster.servers();
    private final List<ClusterMap.Group> groups = rig.cluster.founding().map().groups();

    private void saveMail() {
        rig.create("a", "host-1");
        rig.send("a", "saved");
        rig.awaitDiary("a", 1);
    }

    private void loseAllData(List<SimServer> marked) {
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        servers.forEach(server -> server.machine().cutPower());
        for (SimServer server : servers) {
            if (marked.contains(server)) {
                server.swapData(server.folder().empty());
            } else {
                server.swapFolder(server.folder().empty());
            }
            rig.cluster.restart(server.machine());
        }
        rig.cluster.found();
        rig.runSeconds(10);
    }

    private void expectNoGroupToForm() {
        assertThat(groups).allMatch(group -> rig.cluster.leader(group.id()).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneMarkKeepsEmptiedServersFromPassingForANewCluster(int marked) {
        saveMail();
        loseAllData(List.of(servers.get(marked)));

        expectNoGroupToForm();
        assertThat(rig.await(rig.newClient()
                                .sender("ops/new")
                                .send("a", "refused")
                                .exceptionally(Receipt::of))
                        .acknowledged())
                .isFalse();
        assertThat(servers.get(marked).members().values())
                .isNotEmpty()
                .allMatch(running -> running.member().logStatus().waitingFor().contains("all are empty"));
    }

    @Test
    void aRestoreEndsTheWaitAndItsEraIsMarkedToo() {
        saveMail();
        Backup backup = new Backup(rig.cluster);
        loseAllData(servers);

        backup.restore();
        rig.cluster.hosts().forEach(host -> rig.cluster.restart(host.machine()));
        rig.runSeconds(5);
        rig.await(rig.newClient().sender("ops/new").send("a", "new"));
        assertThat(rig.awaitDiary("a", 2)).containsExactly("saved", "new");

        loseAllData(servers);
        expectNoGroupToForm();
    }

    @Test
    void soDoesAnOperatorWhoAcceptsTheLoss() {
        saveMail();
        loseAllData(servers);

        groups.forEach(group -> group.members().forEach(server -> rig.trustDisk(server, group.id(), true)));
        rig.runSeconds(5);

        assertThat(Calling.problem(rig, rig.newClient().inspect("a"))).isEqualTo(Problem.UNKNOWN_AGENT);
    }

    @Test
    void aMinorityThatLostItsDataIsFilledAgain() {
        saveMail();
        servers.forEach(server -> server.machine().cutPower());
        servers.getFirst().swapData(servers.getFirst().folder().empty());
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(5);

        rig.send("a", "new");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("saved", "new");
    }

    @Test
    void aFirstStartOutlastsAPowerCutAtAnyMoment() {
        Shape shape = new Shape(
                3, 3, 1, Shape.numberedHosts(1), 1, World.MILLI, 256 << 10, Tuning.DEFAULT, LogTuning.DEFAULT);
        boolean formed = false;
        for (long millis = 0; !formed; millis += 3) {
            World world = new World(1);
            SimCluster cluster = new SimCluster(world, shape, new Software(Map.of(), _ -> Map.of()));
            List<ClusterMap.Group> founded = cluster.founding().map().groups();
            cluster.machines().forEach(cluster::restart);
            world.runFor(millis * World.MILLI);
            formed = founded.stream()
                    .allMatch(group -> cluster.leader(group.id()).isPresent());
            cluster.machines().forEach(SimMachine::cutPower);
            cluster.machines().forEach(cluster::restart);
            world.runFor(3 * World.SECOND);

            assertThat(founded)
                    .as("after a cut at %d ms", millis)
                    .allMatch(group -> cluster.leader(group.id()).isPresent());
        }
    }
}
