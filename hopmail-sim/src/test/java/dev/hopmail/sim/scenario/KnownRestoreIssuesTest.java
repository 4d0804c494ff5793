package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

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
