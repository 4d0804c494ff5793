package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.fault.RollingUpgrade;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that its full disk has stopped still follows the roster, which must give it no new place. */
class StoppedServerTest {
    private static final RosterRequest.Change NEW_DISTRICT = new RosterRequest.MoveHosts(List.of("host-1"), 0);

    private static void setFault(Rig rig, int server, String fault) {
        SimServer chosen = rig.cluster.servers().get(server);
        chosen.folder().disks().values().forEach(disk -> disk.fail(fault));
        rig.runSeconds(8);
    }

    private static void fillDisk(Rig rig, int server) {
        rig.create("a", "host-1");
        rig.runSeconds(1);
        setFault(rig, server, "no space left on device");
    }

    private static void assertTheNewDistrictServes(Rig rig) {
        rig.until(() -> rig.cluster.topology().depots().size() == 4
                && rig.cluster.topology().movingHosts().isEmpty());
        rig.send("a", "hello");
        assertThat(rig.awaitDiary("a", 1)).containsExactly("hello");
    }

    /** The first and the last of four servers share a region, so either can be done without. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aNewDistrictIsFoundedOnTheOthers(int full) {
        Rig rig = new Rig(4, 6, 2, Tuning.DEFAULT);
        RosterDesk desk = new RosterDesk(rig);
        fillDisk(rig, full);

        desk.ask(NEW_DISTRICT);

        ClusterMap.Group depot = desk.current().map().groups().getLast();
        assertThat(depot.members())
                .doesNotContain(rig.cluster.servers().get(full).machine().name());
        assertTheNewDistrictServes(rig);
    }

    @Test
    void withTooFewOthersItIsRefusedUntilTheDiskWorks() {
        Rig rig = new Rig();
        RosterDesk desk = new RosterDesk(rig);
        fillDisk(rig, 1);
        assertThatThrownBy(() -> desk.ask(NEW_DISTRICT)).hasStackTraceContaining("whose disks work, and there are 2");

        setFault(rig, 1, "");
        desk.ask(NEW_DISTRICT);
        assertTheNewDistrictServes(rig);
    }

    @Test
    void beforeTheUpgradeIsFinalisedItSendsNothingThatTheOthersCannotRead() {
        Rig rig = new Rig(
                3,
                3,
                6,
                2,
                Tuning.DEFAULT,
                cluster -> cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS)));
        rig.runSeconds(3);
        var upgraded = rig.cluster.servers().get(1).machine();
        upgraded.kill();
        upgraded.install(Release.CURRENT);
        rig.cluster.restart(upgraded);
        fillDisk(rig, 1);

        rig.send("a", "hello");
        assertThat(rig.awaitDiary("a", 1)).containsExactly("hello");
    }
}
