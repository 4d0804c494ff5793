package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.client.UndeclaredSource;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Marks from before level 8 become floors, so that nothing acts twice across the upgrade. */
class SourceUpgradeTest {
    private final Rig rig = new Rig(3, 3, 4, 2, Tuning.DEFAULT, cluster -> {
        cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS));
        cluster.hosts().forEach(SimHost::reportRelease);
    });
    private final SourceRig records = new SourceRig(rig);
    private final Source source = records.source("ops/log");

    @BeforeEach
    void installTheNewReleaseWithoutFinalising() {
        rig.create("a", "host-1");
        for (SimMachine machine : rig.cluster.machines()) {
            if (!rig.cluster.clientMachines().contains(machine)) {
                machine.kill();
                machine.install(Release.CURRENT);
                rig.cluster.restart(machine);
                rig.runSeconds(4);
            }
        }
    }

    private void finalise() {
        records.order(new RosterRequest.Finalize(Release.CURRENT.newest(), List.of()));
        rig.move("a", "host-3");
    }

    @Test
    void bootsCountersAndGrantedNamesWaitForTheLevel() {
        assertThat(rig.await(source.boot("b").send("a", 0, "x")).detail()).contains("needs level 8");
        assertThatThrownBy(() -> records.order(new RosterRequest.Allow(CreationGrant.ofSource("ops", "old"), true)))
                .hasMessageContaining("needs level 8");
        assertThat(rig.await(source.neverRestarts().counting(1).send("a", 0, "x"))
                        .detail())
                .contains("needs level 8");
        assertThat(rig.await(source.counting(1).send("a", 0, "x")).detail()).contains("has not declared");
    }

    @Test
    void anUndeclaredSourceWorksUntilTheLevelAndThenWaitsForItsDeclaration() {
        assertThat(records.send(source, 0, 100)).containsExactly("0 SAVED");
        assertThat(records.send(source, 50, 60)).as("too old to compare").containsExactly("50 TOO_OLD");
        finalise();
        assertThat(records.send(source, 90, 110)).containsExactly("90 CONFLICT");
        assertThat(records.send(source.neverRestarts(), 90, 110)).containsExactly("90 DUPLICATE", "100 SAVED");
        records.assertActed(110);
    }

    @Test
    void theServersNameEachSourceThatTheLevelWouldRefuse() {
        records.send(source, 0, 1);
        records.send(records.source("ops/rows").neverRestarts(), 0, 1);
        records.send(records.source("ops/topic").epoch(3), 0, 1);
        records.send(records.device("host-1", "old"), 0, 1);
        records.send(records.device("host-1", "new").neverRestarts(), 0, 1);
        assertThat(undeclared()).hasSize(2).contains("ops/log").anyMatch(name -> name.matches("host-1/.*/old"));

        rig.move("a", "host-3");
        records.send(source.neverRestarts(), 1, 2);
        assertThat(undeclared()).as("though only another depot saw it declared").doesNotContain("ops/log");
        finalise();
        assertThat(undeclared()).isEmpty();
    }

    @Test
    void aProgramWithManySourcesHidesNoOthers() {
        records.send(records.device("host-1", "old"), 0, 1);
        for (int topic = 0; topic < 300; topic++) {
            records.send(records.source("ops/" + topic), 0, 1);
        }
        assertThat(undeclared()).hasSizeLessThan(30).contains("ops/299").anyMatch(name -> name.startsWith("host-1/"));
    }

    private List<String> undeclared() {
        return UndeclaredSource.among(rig.await(rig.client.events())).stream()
                .map(UndeclaredSource::name)
                .toList();
    }

    @Test
    void aDeclaredRecordThatCrossesTheFinalisingIsNotRefused() {
        records.send(source.neverRestarts(), 0, 1);
        Runnable release = rig.network.hold(SourceUpgradeTest::isFromBelowLevel8);
        CompletableFuture<Receipt> sent = source.neverRestarts().send("a", 1, "trip");
        rig.runSeconds(1);
        records.order(new RosterRequest.Finalize(Release.CURRENT.newest(), List.of()));
        release.run();
        assertThat(rig.await(sent).status()).isEqualTo(Receipt.Status.SAVED);
        records.assertActed(2);
    }

    private static boolean isFromBelowLevel8(Frame frame) {
        return frame instanceof CallFrame.Call call
                && call.request() instanceof AgentRequest.ToAgent to
                && to.op() instanceof AgentRequest.Ingest ingest
                && ingest.declared() == null;
    }

    @Test
    void aRestoreThatLandsANewbornGivesItAMarkOfTheBackupsLevel() {
        Runnable mend = rig.drop(frame -> frame instanceof ParcelFrame.Piece);
        var _ = source.creating(Rig.TYPE).send("b", 1, "trip");
        rig.runSeconds(1);
        MemoryStore store = new MemoryStore();
        rig.await(BackupJob.start(
                rig.newClient(), store, BackupJob.Settings.once(Backups.AUTHORITY), BackupJob.Listener.NONE));
        new SimRestore(rig.cluster).run(Remains.of(Backup.open(store)));
        mend.run();
        rig.runSeconds(10);
        ClientNode later = rig.newClient();
        assertThat(rig.await(new ReceiptSource(later.source("ops/log", rig.await(later.era()))).send("b", 1, "trip"))
                        .status())
                .isEqualTo(Receipt.Status.DUPLICATE);
    }

    @Test
    void aSourceThatNeverRestartsGoesOn() {
        records.send(source, 0, 100);
        assertThat(records.send(source.neverRestarts(), 50, 51)).containsExactly("50 DUPLICATE");
        finalise();
        assertThat(records.send(source.neverRestarts(), 50, 110)).containsExactly("50 DUPLICATE", "100 SAVED");
        records.assertActed(110);
    }

    @Test
    void aLogsOldOffsetsAreDuplicatesInAnyEpochUntilItIsCut() {
        Source first = new ReceiptSource(rig.newClient().source("ops/log", rig.await(rig.client.era())));
        assertThat(records.sendTimed(first.epoch(3), 0, 100, 0)).containsExactly("0 SAVED");
        finalise();
        assertThat(records.sendTimed(source.epoch(3), 90, 110, 0)).containsExactly("90 DUPLICATE", "100 SAVED");
        assertThat(records.sendTimed(source.epoch(5), 50, 70, 500)).containsExactly("50 SAVED");
        assertThat(records.sendTimed(source.epoch(3), 0, 50, 0)).containsExactly("0 DUPLICATE");
        assertThat(records.sendTimed(source.epoch(5), 70, 71, 0))
                .as("it could be old")
                .containsExactly("70 TOO_OLD");
        assertThat(records.sendTimed(source.neverRestarts(), 100, 101, 0))
                .as("a late copy")
                .containsExactly("100 CONFLICT");
        records.assertActed(130);
    }

    @Test
    void aBootGoesOnFromTheSourceThatHadItsName() {
        records.send(records.source("ops/log/b1"), 0, 100);
        finalise();
        assertThat(records.send(source.boot("b1"), 0, 110)).containsExactly("0 DUPLICATE", "100 SAVED");
        assertThat(records.send(source.boot("b2"), 0, 110)).containsExactly("0 SAVED");
        assertThat(records.send(records.source("ops/log/b1").neverRestarts(), 100, 101))
                .containsExactly("100 CONFLICT");
        records.assertActed(220);
    }

    @Test
    void recordsFromBeforeASourceNamedItsBootsNeitherActAgainNorPassInSilence() {
        Source untimed = records.source("ops/untimed");
        records.sendTimed(source, 0, 100, 0);
        records.send(untimed, 0, 100);
        finalise();
        assertThat(records.sendTimed(source.boot("old"), 50, 110, 0))
                .containsExactly("50 TOO_OLD", "84 DUPLICATE", "100 SAVED");
        assertThat(records.sendTimed(source.boot("new"), 0, 110, 500)).containsExactly("0 SAVED");
        assertThat(records.send(untimed.boot("either"), 0, 110)).containsExactly("0 TOO_OLD", "100 SAVED");
        records.assertActed(330);
    }

    @Test
    void theMarksOfADevicesHostsMergeUnderItsName() {
        records.order(new RosterRequest.AssignDevices("host-1", List.of("r"), false));
        Source own = records.device("host-1", "r").neverRestarts();
        Source standby = records.device("host-4", "r").neverRestarts();
        records.sendTimed(own, 0, 100, 0);
        records.sendTimed(standby, 100, 200, 0);
        finalise();
        records.order(new RosterRequest.Allow(CreationGrant.ofSource("host-4", "device:r"), true));
        assertThat(records.sendTimed(own, 50, 210, 0))
                .containsExactly("50 DUPLICATE", "132 TOO_OLD", "184 DUPLICATE", "200 SAVED");
        assertThat(records.sendTimed(standby, 190, 220, 0)).containsExactly("190 DUPLICATE", "210 SAVED");
        records.assertActed(220);
    }

    @Test
    void aStandbyThatNamesNoBootsCannotTakeADeviceBackToThat() {
        records.order(new RosterRequest.AssignDevices("host-1", List.of("r"), false));
        Source standby = records.device("host-4", "r").neverRestarts().retrying((_, _) -> false);
        records.sendTimed(standby, 0, 10, 0);
        finalise();
        records.order(new RosterRequest.Allow(CreationGrant.ofSource("host-4", "device:r"), true));
        assertThat(records.sendTimed(records.device("host-1", "r").boot("b"), 0, 20, 500))
                .containsExactly("0 SAVED");
        assertThat(records.sendTimed(standby, 0, 20, 500)).containsExactly("0 NUMBER_REUSED", "10 CONFLICT");
        records.assertActed(30);
    }

    @Test
    void anEventThatLeftItsHostBeforeTheUpgradeAndComesLateActsOnce() {
        records.order(new RosterRequest.AssignDevices("host-1", List.of("r"), false));
        Runnable release = rig.network.hold(SourceUpgradeTest::isFromBelowLevel8);
        CompletableFuture<Receipt> sent =
                records.device("host-1", "r").neverRestarts().send("a", 1, "trip");
        rig.runSeconds(1);
        finalise();
        assertThat(rig.await(sent).status()).isEqualTo(Receipt.Status.SAVED);
        release.run();
        records.assertActed(1);
    }
}
