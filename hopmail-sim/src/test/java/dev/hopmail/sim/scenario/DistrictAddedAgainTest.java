package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore takes a district back, and the next one gets its number. Nothing of the first may count for the second. */
class DistrictAddedAgainTest {
    private static final int DEPOT = 5;
    private static final ClusterMap.Host HOST = new ClusterMap.Host("host-7", "region-0", "host-7", 0, false);

    private final Rig rig = new Rig();
    private final SimServer server = rig.cluster.servers().getLast();
    private Backup backup;
    private SimHost host;

    @BeforeEach
    void addADistrictAfterABackup() {
        backup = new Backup(rig.cluster);
        addDistrict();
        host = rig.cluster.startAdded(HOST);
        rig.until(host::ready);
        rig.create("lost", HOST.name());
        Rig.numbered("lost", 20).forEach(text -> rig.send("lost", text));
        rig.awaitDiary("lost", 20);
    }

    private void addDistrict() {
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(HOST), true)));
    }

    private void startOn(Folder folder) {
        server.machine().kill();
        server.swapFolder(folder);
        rig.cluster.restart(server.machine());
        rig.runSeconds(10);
    }

    private void assertServes() {
        rig.until(host::ready);
        rig.await(rig.newClient().create("new", Rig.TYPE, HOST.name(), null));
        rig.await(rig.newClient().sender("ops/new").ask("new", "hello"));
        rig.runSeconds(5);
        assertThat(rig.cluster.servers())
                .allSatisfy(each -> assertThat(each.members().get(DEPOT).agents())
                        .map(agent -> agent.name.toString())
                        .containsExactly("new"));
    }

    @Test
    void aHostOfTheFirstThatKeptRunningServesTheSecond() {
        backup.restore();

        addDistrict();

        assertServes();
    }

    @Test
    void aDiskWithTheFirstsLogIsNotElectedWhileTheSecondHasYetToForm() {
        Folder later = server.folder().copy();
        backup.restore();
        rig.runSeconds(5);
        server.machine().cutPower();
        addDistrict();

        startOn(later);

        assertServes();
    }

    @Test
    void aBackupOfTheFirstIsRestoredOverTheSecond() {
        Backup ofTheFirst = new Backup(rig.cluster);
        backup.restore();
        addDistrict();
        assertServes();

        ofTheFirst.restore();

        rig.runSeconds(3);
        rig.await(rig.newClient().sender("ops/new").ask("lost", "again"));
        assertThat(rig.awaitDiary("lost", 21)).hasSize(21);
    }
}
