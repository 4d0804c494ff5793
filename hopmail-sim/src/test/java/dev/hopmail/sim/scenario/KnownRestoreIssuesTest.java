package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.restore.Restoration.Claim;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import java.util.Objects;

/** Open bugs of disks that have gone back. Each is mended by keeping the mail, or by refusing to serve. */
class KnownRestoreIssuesTest {
    private final Rig rig = new Rig();
    private final List<SimServer> servers = rig.cluster.servers();

    private void startServers() {
        servers.forEach(server -> rig.cluster.restart(server.machine()));
    }

    /** Has a letter cross depots, and restores that host's depot from before it. False if that is refused. */
    private boolean restoreWithOneDepotBehind(String host) {
        rig.create("writer", "host-1");
        rig.create("reader", "host-3");
        rig.on("write", (turn, _) -> turn.send("reader", "letter"));
        rig.await(rig.client.pause("writer"));
        rig.send("writer", "write");
        rig.runSeconds(3);
        List<Folder> early =
                servers.stream().map(each -> each.folder().copyFiles()).toList();
        rig.await(rig.client.resume("writer"));
        assertThat(rig.awaitDiary("reader", 1)).containsExactly("letter");

        servers.forEach(server -> server.machine().kill());
        int depot = rig.depotOf(host);
        for (int i = 0; i < servers.size(); i++) {
            Folder mixed = servers.get(i).folder().copyFiles();
            mixed.put(depot, early.get(i).disks().get(depot));
            servers.get(i).swapFolder(mixed);
        }
        startServers();
        return catchThrowableOfType(HopmailException.class, () -> Backup.step(rig.cluster, Claim.BACKUP)) == null;
    }

    @KnownIssue
    void copiesOfDifferentMomentsLoseNoMailBetweenDepots() {
        if (restoreWithOneDepotBehind("host-3")) {
            rig.runSeconds(60);
            assertThat(rig.diary("writer")).containsExactly("write");
            List<String> read = rig.diary("reader");

            rightBehaviour(() -> assertThat(read).containsExactly("letter"));
        }
    }

    @KnownIssue
    void copiesOfDifferentMomentsRepeatNoMailBetweenDepots() {
        if (restoreWithOneDepotBehind("host-1")) {
            rig.await(rig.client.resume("writer"));
            rig.runSeconds(60);
            List<String> read = rig.diary("reader");

            rightBehaviour(() -> assertThat(read).containsExactly("letter"));
        }
    }

    /** Unless the depot does not serve, or has raised an alert. */
    private void expectAcknowledgedMail() {
        rig.runSeconds(30);
        if (rig.cluster.leader(rig.depotOf("host-1")).isPresent()
                && rig.alerts().isEmpty()) {
            List<String> diary = rig.diary("a");

            rightBehaviour(() -> assertThat(diary).containsExactly("copied", "acknowledged"));
        }
    }

    private void saveFirstMail() {
        rig.create("a", "host-1");
        rig.send("a", "copied");
        rig.awaitDiary("a", 1);
    }

    @KnownIssue
    void imagesOfEveryDiskLoseNoMailInSilence() {
        saveFirstMail();
        List<Folder> images = servers.stream().map(each -> each.folder().copy()).toList();
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 2);

        for (int i = 0; i < servers.size(); i++) {
            servers.get(i).machine().cutPower();
            servers.get(i).swapFolder(images.get(i));
        }
        startServers();

        expectAcknowledgedMail();
    }

    /** The snapshot is taken between two of the server's processes, so its memory is the evidence that one left. */
    @KnownIssue
    void aMachineThatResumesFromASnapshotWithItsMemoryLosesNoMail() {
        saveFirstMail();
        SimServer resumed = servers.get(0);
        SimServer witness = servers.get(1);
        SimServer absent = servers.get(2);
        absent.machine().kill();
        resumed.machine().kill();
        Folder snapshot = resumed.folder().copyToAnotherMachine();
        snapshot.disks()
                .forEach((group, disk) -> disk.leaveEvidence(Objects.requireNonNull(
                        resumed.folder().disks().get(group).evidence())));
        rig.cluster.restart(resumed.machine());
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 2);

        witness.machine().kill();
        resumed.machine().kill();
        resumed.swapFolder(snapshot);
        rig.cluster.restart(resumed.machine());
        rig.cluster.restart(absent.machine());

        expectAcknowledgedMail();
    }
}
