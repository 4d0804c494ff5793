package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.sim.cluster.DiskCopy;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.load.Backups;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two runs of one seed have the same leaders and terms, so one is what servers that were put back with their memory have lost. */
class LostFutureTest {
    private final Rig lost = after("first");
    private final Rig resumed = after("other");
    private final int depot = lost.depotOf("host-1");

    private static Rig after(String message) {
        Rig rig = new Rig();
        rig.create("a", "host-1");
        rig.send("a", message);
        rig.awaitDiary("a", 1);
        return rig;
    }

    private static void backUp(Rig rig, MemoryStore store) {
        rig.await(BackupJob.start(
                rig.newClient(), store, BackupJob.Settings.once(Backups.AUTHORITY), BackupJob.Listener.NONE));
    }

    private static Plan salvage(Rig rig, MemoryStore store) {
        SimRestore restore = new SimRestore(rig.cluster);
        Remains remains = new ServerLogs(restore, restore.site()).remains(dev.hopmail.core.backup.Backup.open(store));
        return Backup.tellClients(rig.cluster, restore.run(remains));
    }

    private void outgrow(int bytesEach) {
        Rig.numbered("x".repeat(bytesEach), 60).forEach(message -> resumed.send("a", message));
    }

    private Throwable salvageOfBoth() {
        List<DiskCopy> disks = Stream.of(
                        lost.cluster.servers().getFirst(),
                        resumed.cluster.servers().getLast())
                .flatMap(server -> DiskCopy.of(server).stream())
                .filter(disk -> disk.group() == depot)
                .toList();
        return catchThrowable(() -> Remains.salvaged(disks, Map.of(), null));
    }

    /** Gives the depot's halt, once a host that saw the lost future has come back. */
    private String hearWitness() {
        SimHost host = resumed.cluster.host("host-1");
        host.machine().kill();
        host.seen().putAll(lost.cluster.host("host-1").seen());
        resumed.cluster.restart(host.machine());
        resumed.runSeconds(10);
        return Images.halt(resumed.cluster, depot);
    }

    @Test
    void aSalvageKeepsItsBackupThoughTheLogsHaveOutgrownThat() {
        MemoryStore store = new MemoryStore();
        backUp(lost, store);
        outgrow(1);

        Plan plan = salvage(resumed, store);

        assertThat(resumed.diary("a")).containsExactly("first");
        assertThat(plan.losses().droppedCopies()).anyMatch(line -> line.startsWith("depot " + depot + " on "));
    }

    @Test
    void aSalvageOfBothIsRefusedThoughOneIsFarLonger() {
        outgrow(1);

        assertThat(salvageOfBoth()).hasMessageContaining("one history on server-1 and another on server-3");
    }

    @Test
    void andThoughItKeepsNoEntryFromWhereTheyParted() {
        outgrow(20_000);

        assertThat(salvageOfBoth()).hasMessageContaining("one history on server-1 and another on server-3");
    }

    @Test
    void aWitnessOfItHaltsTheGroup() {
        outgrow(1);

        assertThat(hearWitness()).startsWith("host-1");
    }

    @Test
    void soDoesOneWhoseEntrySnapshotsHaveCovered() {
        outgrow(20_000);

        assertThat(hearWitness()).startsWith("host-1");
    }

    @Test
    void noLaterCutIsAddedToItsBackup() {
        MemoryStore store = new MemoryStore();
        backUp(lost, store);
        outgrow(1);
        backUp(resumed, new MemoryStore());

        assertThat(catchThrowable(() -> backUp(resumed, store))).hasMessageContaining("has gone back behind cut");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20_000})
    void aSalvageNamesItsLogsThoughTheyEndBeforeTheOtherSidesBackup(int bytesEach) {
        MemoryStore store = new MemoryStore();
        outgrow(bytesEach);
        backUp(resumed, store);

        assertThat(salvage(lost, store).losses().droppedCopies())
                .anyMatch(line -> line.startsWith("depot " + depot + " on "));
    }
}
