package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.MembershipEntry;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Disks that are known to be bad are no quorum. */
class BadDisksTest {
    private final Rig rig = new Rig(2, 1, Tuning.DEFAULT);
    private final List<SimServer> servers = rig.cluster.servers();
    private final int depot = rig.depotOf("host-1");
    private final List<Folder> early =
            servers.stream().map(server -> server.folder().copy()).toList();

    @BeforeEach
    void saveMail() {
        rig.create("a", "host-1");
        rig.send("a", "before");
        rig.awaitDiary("a", 1);
    }

    /** Restarts each server on a disk of that kind. */
    private void startOn(String... disks) {
        servers.forEach(server -> server.machine().kill());
        for (int i = 0; i < disks.length; i++) {
            SimServer server = servers.get(i);
            switch (disks[i]) {
                case "own" -> server.swapFolder(server.folder().copyToAnotherMachine());
                case "image" -> server.swapFolder(early.get(i).copyToAnotherMachine());
                case "old" -> server.swapFolder(early.get(i));
                case "a copy" -> server.swapFolder(server.folder().copyFiles());
                case "damaged" -> server.folder().disks().values().forEach(MemoryStorage::damage);
                default -> server.swapFolder(server.folder().empty());
            }
        }
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(15);
    }

    private void trustAll() {
        for (SimServer server : servers.reversed()) {
            for (int group : server.members().keySet()) {
                rig.trustDisk(server.machine().name(), group, true);
            }
            rig.runSeconds(3);
        }
    }

    private void expectWait(String flaw) {
        assertThat(servers)
                .noneMatch(server -> server.members().get(depot).member().elected());
        assertThat(servers.getFirst().members().get(depot).member().logStatus().waitingFor())
                .contains("server-3's is " + flaw, "trust-disk", "restore");
    }

    private void expectService() {
        rig.send("a", "after");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("before", "after");
    }

    @ParameterizedTest
    @CsvSource({"empty,empty", "damaged,damaged", "a copy,a copy", "old,old", "empty,a copy", "damaged,empty"})
    void aMajorityOfThemWaitsUntilItIsTrustedAndThenTheLongestLogLeads(String second, String third) {
        startOn("own", second, third);
        expectWait(third);

        trustAll();
        expectService();
    }

    @ParameterizedTest
    @CsvSource({"empty", "damaged", "a copy", "old"})
    void aMinorityOfThemNeedsNobody(String disk) {
        startOn(disk, "own", "own");
        expectService();
    }

    @Test
    void foldersThatWereAllMovedGoOnOnceTrustedAndThenSurviveAPowerCut() {
        startOn("a copy", "a copy", "a copy");
        expectWait("a copy");

        trustAll();
        startOn("own", "own", "own");
        expectService();
    }

    @Test
    void trustedDisksDoNotOutvoteALongerLogThatIsSlowToStand() {
        startOn("own", "empty", "empty");
        Network.Tap mute = (from, _, frame, _) ->
                !(frame instanceof LogFrame.Poll && from.name().equals("server-1"));
        rig.network.tap(mute);
        trustAll();
        assertThat(servers)
                .noneMatch(server -> server.members().get(depot).member().elected());

        rig.network.untap(mute);
        expectService();
    }

    @Test
    void trustSilencesNoWitnessOfWhatItLoses() {
        startOn("image", "empty", "empty");
        trustAll();
        rig.runSeconds(5);

        assertThat(Images.halt(rig.cluster, depot)).contains("which it has lost");
    }

    @Test
    void aGroupThatRelease040HeldWaitsAsCopiesDo() {
        List<String> names =
                servers.stream().map(server -> server.machine().name()).toList();
        LogPosition end = servers.getFirst().folder().disks().get(depot).end();
        MembershipEntry held = new MembershipEntry(names, List.of(), Map.of("(held)", 1L));
        LogEntry roll = new LogEntry(1_700_000_000_000_000L, true, MembershipEntry.STORED.encode(held));
        for (SimServer server : servers) {
            MemoryStorage disk = server.folder().disks().get(depot);
            assertThat(disk.end()).isEqualTo(end);
            disk.append(end.index() + 1, end.term(), roll);
            disk.sync(() -> {});
        }
        rig.runSeconds(0.005);
        // That release kept no landmarks.
        servers.forEach(server -> server.folder().seen().clear());
        rig.cluster.hosts().forEach(host -> {
            host.machine().kill();
            host.seen().clear();
            rig.cluster.restart(host.machine());
        });
        // Their machines keep the evidence that would otherwise verify them.
        startOn();
        expectWait("a copy");

        trustAll();
        expectService();
    }
}
