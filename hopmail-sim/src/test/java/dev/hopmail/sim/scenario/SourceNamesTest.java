package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.client.ClientNode;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source named {@code NAME/BOOT} stands for that boot of {@code NAME} only if it began before level 9. */
class SourceNamesTest {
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

    private Source named(String boot) {
        return records.source("ops/log/" + boot).neverRestarts();
    }

    @Test
    void aBootGoesOnFromTheOldSourceThatHadItsName() {
        records.send(named("b1"), 0, 100);
        finalise();
        assertThat(records.send(source.boot("b1"), 0, 110)).containsExactly("0 DUPLICATE", "100 SAVED");
        assertThat(records.send(source.boot("b2"), 0, 110)).containsExactly("0 SAVED");
        assertThat(records.send(named("b1"), 100, 101)).containsExactly("100 CONFLICT");
        assertThat(records.send(named("b2"), 0, 1)).containsExactly("0 CONFLICT");
        records.assertActed(220);
    }

    @Test
    void newSourcesShareNothingWhateverTheirNames() {
        finalise();
        records.sendTimed(named("1"), 0, 100, 0);
        assertThat(records.sendTimed(source.boot("1"), 0, 100, 500)).containsExactly("0 SAVED");
        assertThat(records.sendTimed(named("1"), 100, 101, 0)).containsExactly("100 SAVED");
        records.sendTimed(source.boot("2"), 0, 10, 900);
        assertThat(records.sendTimed(named("2"), 0, 10, 0)).containsExactly("0 SAVED");
        records.assertActed(221);
    }

    @Test
    void aSourceThatHasNamedItsBootsSavesNoRecordWithoutOne() {
        records.send(source.boot("b1"), 0, 1);
        assertThat(records.send(source.neverRestarts(), 1, 2)).containsExactly("1 CONFLICT");
    }

    @Test
    void aRestoreThatLandsANewbornGivesItAMarkOfTheBackupsLevel() {
        Runnable mend = rig.drop(frame -> frame instanceof ParcelFrame.Piece);
        var _ = named("b1").creating(Rig.TYPE).send("b", 1, "trip");
        rig.runSeconds(1);
        MemoryStore store = new MemoryStore();
        rig.await(BackupJob.start(
                rig.newClient(), store, BackupJob.Settings.once(Backups.AUTHORITY), BackupJob.Listener.NONE));
        new SimRestore(rig.cluster).run(Remains.of(Backup.open(store)));
        mend.run();
        rig.runSeconds(10);
        ClientNode later = rig.newClient();
        Source again = new ReceiptSource(later.source("ops/log", rig.await(later.era())));
        assertThat(rig.await(again.boot("b1").send("b", 1, "trip")).status()).isEqualTo(Receipt.Status.DUPLICATE);
    }
}
