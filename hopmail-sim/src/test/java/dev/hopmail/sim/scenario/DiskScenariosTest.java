package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Location;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Failures that other systems have had with disks. The numbers are those of docs/internals/testing.md. */
class DiskScenariosTest {
    private final Rig rig = new Rig();

    @Test
    void s18APowerCutEverywhereJustAfterAnAcknowledgmentLosesNothing() {
        rig.create("a", "host-1");
        List<String> mail = Rig.numbered("m", 10);
        for (String text : mail) {
            rig.cluster.servers().forEach(server -> server.folder().syncWithin(50 * World.MILLI));
            rig.send("a", text);
            rig.cluster.machines().stream()
                    .filter(machine -> !rig.cluster.clientMachines().contains(machine))
                    .forEach(machine -> {
                        machine.cutPower();
                        rig.cluster.restart(machine);
                    });
        }
        assertThat(rig.awaitDiary("a", 10)).isEqualTo(mail);
    }

    @Test
    void s19ADamagedDiskCannotHelpAShorterHistoryWin() {
        spoil((server, _) -> server.folder().disks().values().forEach(MemoryStorage::damage));
    }

    @Test
    void s19AnOldDiskCannotHelpAShorterHistoryWin() {
        spoil(SimServer::swapFolder);
    }

    @Test
    void s23AnEmptyDiskCannotHelpAShorterHistoryWin() {
        spoil((server, _) -> server.swapFolder(server.folder().empty()));
    }

    /** X and Y commit while Z is cut off. Then X stops, and Y comes back having forgotten. */
    private void spoil(BiConsumer<SimServer, Folder> harm) {
        SimServer x = rig.cluster.servers().get(0);
        SimServer y = rig.cluster.servers().get(1);
        SimServer z = rig.cluster.servers().get(2);
        rig.create("a", "host-1");
        rig.runSeconds(1);
        Folder backup = y.folder().copy();
        Runnable mend = rig.isolate(z.machine());
        rig.send("a", "trip");
        Location moved = rig.move("a", "host-3");
        rig.runSeconds(3);
        x.machine().cutPower();
        y.machine().cutPower();
        harm.accept(y, backup);
        rig.cluster.restart(y.machine());
        mend.run();

        CompletableFuture<Location> lookup = rig.newClient().locate("a");
        rig.runSeconds(10);
        assertThat(lookup).isNotDone();
        assertThat(z.members().get(rig.home()).member().logStatus().waitingFor())
                .contains(x.machine().name());

        rig.cluster.restart(x.machine());
        assertThat(rig.await(lookup).incarnation()).isGreaterThanOrEqualTo(moved.incarnation());
        assertThat(rig.awaitDiary("a", 1)).containsExactly("trip");
    }

    @Test
    void s21FullDisksStopAcknowledgmentsNameTheCauseAndNeedNoRestart() {
        rig.create("a", "host-1");
        int depot = rig.depotOf("host-1");
        rig.onDisksOf(depot, disk -> disk.fail("no space left on device"));
        CompletableFuture<Receipt> receipt = rig.sender.send("a", "trip");
        rig.runSeconds(5);
        assertThat(receipt).isNotDone();
        assertThat(rig.await(rig.client.status()))
                .anySatisfy(member -> assertThat(member.log().waitingFor()).contains("no space left on device"));

        rig.onDisksOf(depot, disk -> disk.fail(""));
        assertThat(rig.await(receipt)).matches(Receipt::acknowledged);
        assertThat(rig.awaitDiary("a", 1)).containsExactly("trip");
    }

    @Test
    void s22AMemberKilledWhileItTakesASnapshotCatchesUp() {
        SimServer laggard = rig.cluster.servers().get(2);
        List<String> agents = Rig.numbered("a", 10);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        int depot = rig.depotOf("host-1");
        laggard.machine().kill();
        laggard.swapFolder(laggard.folder().empty());
        List<String> mail = Rig.numbered("x".repeat(50_000), 6);
        agents.forEach(agent -> mail.forEach(text -> rig.send(agent, text)));

        AtomicInteger pieces = new AtomicInteger();
        rig.network.tap((_, to, frame, bytes) -> {
            if (to.equals(laggard.machine())
                    && frame instanceof LogFrame.SnapshotPiece
                    && pieces.incrementAndGet() == 2) {
                to.cutPower();
            }
            return true;
        });
        rig.cluster.restart(laggard.machine());
        rig.until(() -> !laggard.machine().up());
        rig.cluster.restart(laggard.machine());
        rig.runSeconds(5);

        rig.leaderOf(depot).machine().kill();
        assertThat(agents).allSatisfy(agent -> assertThat(rig.diary(agent)).isEqualTo(mail));
    }
}
