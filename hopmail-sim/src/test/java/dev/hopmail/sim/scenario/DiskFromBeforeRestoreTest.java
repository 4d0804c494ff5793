package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Sender;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk from between a backup and its restore seems to be ahead, and must count for nothing. */
class DiskFromBeforeRestoreTest {
    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");

    /** Large ones make the members take snapshots. */
    private void sendFiller(Sender sender, int count, int bytes) {
        for (int i = 0; i < count; i++) {
            rig.await(sender.ask("filler", "x".repeat(bytes)));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "5, 1, 0, 1, false",
        "5, 1, 20, 1, false",
        "30, 20000, 0, 1, false",
        "30, 20000, 100, 1, false",
        "60, 10000, 3, 200000, false",
        "30, 20000, 60, 20000, false",
        "5, 1, 0, 1, true",
        "30, 20000, 0, 1, true"
    })
    void itsPeersRepairIt(int lost, int lostBytes, int later, int laterBytes, boolean restoredTwice) {
        rig.create("a", "host-1");
        rig.create("filler", "host-1");
        rig.send("a", "copied");
        rig.awaitDiary("a", 1);
        SimServer victim = rig.leaderOf(depot);
        Backup backup = new Backup(rig.cluster);
        if (restoredTwice) {
            backup.restore();
        }
        Sender before = new ReceiptSender(rig.newClient().sender("ops/lost"));
        rig.await(before.ask("a", "lost"));
        sendFiller(before, lost, lostBytes);
        rig.runSeconds(2);
        Folder old = victim.folder().copy();

        backup.restore();
        Sender after = new ReceiptSender(rig.newClient().sender("ops/new"));
        rig.await(after.ask("a", "new"));
        sendFiller(after, later, laterBytes);
        rig.runSeconds(2);
        victim.machine().kill();
        victim.swapFolder(old);
        rig.cluster.restart(victim.machine());
        rig.runSeconds(30);

        assertThat(rig.leaderOf(depot)).isEqualTo(victim);
        rig.await(after.ask("a", "last"));
        assertThat(rig.diary("a")).isEqualTo(List.of("copied", "new", "last"));
    }
}
