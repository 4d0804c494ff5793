package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.restore.Restoration.Claim;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that have gone back and cannot tell. A host that kept running can, and says so. */
class WitnessTest {
    private final Rig rig = new Rig();
    private final List<SimServer> servers = rig.cluster.servers();
    private final int depot = rig.depotOf("host-1");

    private void startServers() {
        servers.forEach(server -> rig.cluster.restart(server.machine()));
    }

    private void cutPower() {
        servers.forEach(server -> server.machine().cutPower());
        startServers();
        rig.runSeconds(5);
    }

    private void restartHosts() {
        rig.cluster.hosts().stream().map(SimHost::machine).forEach(host -> {
            host.kill();
            rig.cluster.restart(host);
        });
    }

    private boolean servesInSilence() {
        rig.runSeconds(30);
        return rig.cluster.leader(depot).isPresent() && rig.alerts().isEmpty();
    }

    /** Unless the depot does not serve, or has raised an alert. */
    private void expectAcknowledgedMail() {
        if (servesInSilence()) {
            assertThat(rig.diary("a")).containsExactly("copied", "acknowledged");
        }
    }

    private void expectAcknowledgedMailWithoutWitnesses() {
        restartHosts();
        if (servesInSilence()) {
            List<String> diary = rig.diary("a");

            rightBehaviour(() -> assertThat(diary).containsExactly("copied", "acknowledged"));
        }
    }

    private void saveFirstMail() {
        rig.create("a", "host-1");
        rig.send("a", "copied");
        rig.awaitDiary("a", 1);
    }

    private void putImagesBack(int lostTerms) {
        saveFirstMail();
        List<Folder> images = servers.stream().map(each -> each.folder().copy()).toList();
        for (int i = 0; i < lostTerms; i++) {
            cutPower();
        }
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 2);

        for (int i = 0; i < servers.size(); i++) {
            servers.get(i).machine().cutPower();
            servers.get(i).swapFolder(images.get(i));
        }
        startServers();
    }

    /** The snapshot is taken between two of the server's processes, so its memory is the evidence that one left. */
    private void resumeFromASnapshot() {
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
    }

    @Test
    void imagesOfEveryDiskLoseNoMailInSilence() {
        putImagesBack(0);
        expectAcknowledgedMail();
    }

    @Test
    void aMachineThatResumesFromASnapshotWithItsMemoryLosesNoMailInSilence() {
        resumeFromASnapshot();
        expectAcknowledgedMail();
        assertThat(rig.alerts()).contains("went-back host-1");
    }

    @Test
    void aHostThatHasSeenLaterTermsWaitsUntilItIsRestartedAndTheAlertSaysSo() {
        putImagesBack(4);
        rig.runSeconds(10);
        rig.await(rig.newClient().sender("ops/new").send("a", "waits"));
        rig.runSeconds(10);
        assertThat(rig.diary("a")).containsExactly("copied");
        assertThat(rig.depots().stream().flatMap(each -> each.alerts().stream()))
                .anyMatch(alert -> alert.detail().contains("may run no agent until you act"));

        restartHosts();
        assertThat(rig.awaitDiary("a", 2)).containsExactly("copied", "waits");
    }

    @KnownIssue
    void imagesOfEveryDiskAreNoticedWhenNoHostKeptRunning() {
        putImagesBack(0);
        expectAcknowledgedMailWithoutWitnesses();
    }

    @KnownIssue
    void aResumedMachineIsNoticedWhenNoHostKeptRunning() {
        resumeFromASnapshot();
        expectAcknowledgedMailWithoutWitnesses();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void theAlertOutlastsSnapshotsAndElectionsUntilTheRestoreIsFinished(int lostTerms) {
        putImagesBack(lostTerms);
        rig.runSeconds(5);
        assertThat(rig.alerts()).contains("went-back host-1");
        for (int i = 0; i < lostTerms; i++) {
            cutPower();
        }
        growTheLog(60, 20_000);
        cutPower();
        assertThat(rig.alerts()).contains("went-back host-1");

        new Backup(rig.cluster).putBack();
        Backup.step(rig.cluster, Claim.BACKUP);
        rig.runSeconds(10);
        assertThat(rig.alerts()).isEmpty();
    }

    private void growTheLog(int letters, int bytes) {
        var sender = rig.newClient().sender("ops/new");
        for (int i = 0; i < letters; i++) {
            assertThat(rig.await(sender.send("a", "x".repeat(bytes))).acknowledged())
                    .isTrue();
        }
    }

    @Test
    void aLateWitnessTellsItsEntryFromOneOfTheSameIndexAndTerm() {
        putImagesBack(1);
        Runnable rejoin = rig.isolate(rig.machine("host-1"));
        growTheLog(40, 1);
        rejoin.run();
        rig.runSeconds(20);

        assertThat(rig.alerts()).contains("went-back host-1");
    }

    @Test
    void aHostThatLiesStopsNothing() {
        saveFirstMail();
        Landmark never = new Landmark(new LogPosition(1_000_000, 1_000_000), 1);
        rig.network.forge((_, frame) -> frame instanceof HostFrame.Seen ? new HostFrame.Seen(never) : frame);
        cutPower();

        assertThat(rig.alerts()).contains("went-back host-1");
        rig.send("a", "served");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("copied", "served");
    }
}
