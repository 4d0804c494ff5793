package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.restore.Restoration;
import dev.hopmail.core.roster.RosterFrame;
import dev.hopmail.core.roster.RosterRequest;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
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
        rig.leaderOf(DEPOT);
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
        assertThat(rig.cluster.leader(DEPOT).orElseThrow().depotStatus().alerts())
                .isEmpty();
        assertThat(rig.cluster.servers())
                .allSatisfy(each -> assertThat(each.members().get(DEPOT).agents())
                        .map(agent -> agent.name.toString())
                        .containsExactly("new"));
    }

    @Test
    void aServerThatRanTheFirstHelpsToFoundTheSecond() {
        host.machine().kill();
        Folder later = server.folder().copy();
        backup.restore();
        startOn(later);

        addDistrict();
        rig.cluster.restart(host.machine());
        assertServes();
    }

    @Test
    void aHostOfTheFirstThatKeptRunningServesTheSecond() {
        backup.restore();

        addDistrict();
        assertServes();
    }

    @Test
    void aDiskWithTheFirstsLogIsRepairedByTheSecond() {
        host.machine().kill();
        Folder later = server.folder().copy();
        backup.restore();
        addDistrict();

        startOn(later);
        rig.cluster.restart(host.machine());
        assertServes();
    }

    @Test
    void norIsThatLogElectedIfTheSecondHasYetToForm() {
        host.machine().kill();
        Folder later = server.folder().copy();
        backup.restore();
        rig.runSeconds(5);
        server.machine().cutPower();
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(HOST), true)));

        startOn(later);
        assertThat(rig.cluster.leader(DEPOT).stream().flatMap(SimServer.Running::agents))
                .isEmpty();
        rig.cluster.restart(host.machine());
        assertServes();
    }

    @Test
    void aCopyOfThatLogDoesNotHoldTheSecond() {
        addAgainOn(server.folder().copyFiles());
        rig.runSeconds(10);

        assertServes();
    }

    @Test
    void aNoteOfLeavingTheFirstDoesNotBarTheSecond() {
        Folder later = server.folder().copy();
        later.keepOnly(List.of(0, 1, 2, 3, 4));
        addAgainOn(later);

        assertServes();
    }

    @Test
    void thatLogGetsNoVoteWhileItsServerHasNotHeardOfTheRestore() {
        addAgainOn(server.folder().copy());
        Network.Tap deaf = (_, to, frame, _) -> !(frame instanceof RosterFrame.Pulse && to.equals(server.machine()));
        rig.network.tap(deaf);
        rig.runSeconds(10);
        assertThat(rig.cluster.leader(DEPOT)).isEmpty();

        rig.network.untap(deaf);
        assertServes();
    }

    @Test
    void theFirstStopsServingOnceItHearsOfTheSecond() {
        Runnable confirm = restoreWithTheLostMap();
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(HOST), true)));
        rig.runSeconds(5);
        assertThat(rig.cluster.leader(DEPOT)).isEmpty();

        confirm.run();
        rig.cluster.restart(host.machine());
        assertServes();
    }

    @Test
    void theFirstsLogDoesNotLetTheSecondMoveBeforeItHasFormed() {
        restoreWithTheLostMap().run();
        rig.cluster.administrator().addSpare(server.machine());
        rig.until(rig.cluster.administrator()::idle);
        rig.drop(frame -> frame instanceof LogFrame.Poll);
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(HOST), true)));

        RosterRequest remove = new RosterRequest.RemoveServer(server.machine().name(), "");
        assertThatThrownBy(() -> rig.await(rig.newClient().call(ClusterMap.ROSTER, remove)))
                .hasMessageContaining("no running server has the log of depot 5");
    }

    @Test
    void aBackupOfTheFirstIsRestoredThoughASpareKnowsOfTheSecond() {
        List<SimServer> servers = List.copyOf(rig.cluster.servers());
        Backup ofTheFirst = new Backup(rig.cluster);
        backup.restore();
        addDistrict();
        rig.cluster.administrator().addSpare(server.machine());
        rig.until(rig.cluster.administrator()::idle);
        rig.runSeconds(5);
        long second = server.map().version();

        Runnable elect = rig.drop(frame -> frame instanceof LogFrame.Poll);
        ofTheFirst.putBack();
        rig.until(() -> servers.stream().allMatch(each -> each.map().version() == second));
        elect.run();
        Backup.step(rig.cluster, Restoration.Claim.BACKUP);

        rig.await(rig.newClient().sender("ops/new").ask("lost", "again"));
        assertThat(rig.awaitDiary("lost", 21)).hasSize(21);
    }

    /** Servers that hear that map during the hold found the first district anew. The action lets them delete it. */
    private Runnable restoreWithTheLostMap() {
        host.machine().kill();
        ClusterMap lost = server.map();
        backup.putBack();
        server.folder().save(lost);
        startOn(server.folder());
        rig.leaderOf(DEPOT);
        Runnable confirm = rig.drop(frame -> frame instanceof RosterFrame.Relay);
        Backup.step(rig.cluster, Restoration.Claim.BACKUP);
        return confirm;
    }

    /** The server starts on that folder between the order for the second district and its founding. */
    private void addAgainOn(Folder later) {
        host.machine().kill();
        backup.restore();
        rig.runSeconds(5);
        server.machine().cutPower();
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(HOST), true)));
        server.swapFolder(later);
        rig.cluster.restart(server.machine());
        rig.cluster.restart(host.machine());
    }
}
