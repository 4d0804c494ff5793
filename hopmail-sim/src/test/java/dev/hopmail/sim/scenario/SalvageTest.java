package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hopmail.client.Sender;
import dev.hopmail.core.backup.Offline;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.depot.state.CompactRecords;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.log.Storage;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.restore.Losses;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.DiskCopy;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage keeps each group's newest log, says what is lost, and leaves every name with one agent or retired. */
class SalvageTest {
    private static final int LETTERS = 40;

    private final Rig rig = new Rig();
    private final List<SimServer> servers = rig.cluster.servers();

    @BeforeEach
    void createAgents() {
        rig.create("a", "host-1");
        rig.create("b", "host-3");
        rig.on("write", (turn, _) -> turn.send("a", "letter"));
        rig.on("retire", (turn, _) -> turn.retire());
        rig.send("a", "first");
        rig.awaitDiary("a", 1);
    }

    private List<Folder> copy() {
        return servers.stream().map(each -> each.folder().copyFiles()).toList();
    }

    /** Restarts the servers with that group's disks from those folders. Being copies, they elect nobody. */
    private void takeBack(int group, List<Folder> early) {
        servers.forEach(server -> server.machine().kill());
        for (int i = 0; i < servers.size(); i++) {
            servers.get(i).folder().put(group, early.get(i).disks().get(group));
            rig.cluster.restart(servers.get(i).machine());
        }
        rig.runSeconds(3);
    }

    private void lose(int group) {
        Runnable elect = rig.drop(frame -> frame instanceof LogFrame.Poll);
        servers.forEach(server -> server.machine().kill());
        servers.forEach(server -> server.folder().put(group, new MemoryStorage(1)));
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.world.after(World.SECOND / 2, elect);
    }

    private void ask(String agent, String text) {
        rig.runSeconds(3);
        rig.await(rig.newClient().sender("ops/new").ask(agent, text));
    }

    @Test
    void aWholeClusterLosesNothingEvenOfMailThatIsSentMeanwhile() {
        List<String> acknowledged = new ArrayList<>();
        Sender sender = new ReceiptSender(rig.client.sender("ops/busy"));
        boolean[] sending = {true};
        rig.world.repeat(World.MILLI, () -> sending[0], () -> {
            String text = "at " + rig.world.now();
            var _ = sender.send("a", text).thenAccept(receipt -> {
                if (receipt.acknowledged()) {
                    acknowledged.add(text);
                }
            });
        });
        rig.runSeconds(0.2);

        Losses losses = Backup.salvage(rig.cluster).losses();

        sending[0] = false;
        ask("a", "last");
        assertThat(losses.lost()).isEmpty();
        assertThat(losses.droppedCopies()).isEmpty();
        assertThat(losses.forgetfulHomes()).isEmpty();
        assertThat(acknowledged).hasSizeGreaterThan(100);
        assertThat(rig.awaitDiary("a", acknowledged.size()))
                .containsSubsequence(acknowledged)
                .doesNotHaveDuplicates();
    }

    @Test
    void oneThatIsDeclinedOrKilledLeavesTheClusterServing() {
        SimRestore restore = new SimRestore(rig.cluster);
        restore.plan(new ServerLogs(restore, restore.site()).remains(null));
        rig.runSeconds(20);
        restore.end();

        rig.send("a", "same lane");

        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "same lane");
        assertThat(rig.hostOf("a")).isEqualTo("host-1");
    }

    @Test
    void itNoticesThatAServerHasGoneOnMeanwhile() {
        SimRestore restore = new SimRestore(rig.cluster);
        ServerLogs logs = new ServerLogs(restore, restore.site());
        logs.requireStillFrozen();
        servers.getFirst().machine().kill();
        rig.cluster.restart(servers.getFirst().machine());

        assertThatThrownBy(logs::requireStillFrozen).hasMessageContaining("server-1 has gone on");
    }

    @Test
    void oneDiskIsEnoughThoughItKnowsOfNoCommit() {
        servers.forEach(server -> server.machine().cutPower());
        servers.subList(1, 3)
                .forEach(server -> server.swapFolder(server.folder().empty()));
        servers.forEach(server -> rig.cluster.restart(server.machine()));

        assertThat(Backup.salvage(rig.cluster).losses().lost()).isEmpty();

        ask("a", "new");
        assertThat(rig.diary("a")).containsExactly("first", "new");
    }

    @Test
    void aLostDepotsAgentsAreListedAndTheirMailComesBack() {
        lose(rig.depotOf("host-1"));

        Losses losses = Backup.salvage(rig.cluster).losses();

        assertThat(losses.lost()).containsExactly("a");
        assertThat(losses.emptyGroups()).containsExactly("depot " + rig.depotOf("host-1"));
        ask("b", "write");
        assertThat(rig.awaitDiary("b", 2)).containsExactly("write", "returned letter");
        rig.create("c", "host-1");
    }

    @Test
    void withABackupOnlyTheLostDepotGoesBack() {
        Backup backup = new Backup(rig.cluster);
        rig.send("a", "lost");
        rig.send("b", "kept");
        lose(rig.depotOf("host-1"));

        Losses losses = backup.salvage().losses();

        assertThat(losses.groupsFromBackup()).containsExactly("depot " + rig.depotOf("host-1"));
        ask("b", "write");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "letter");
        assertThat(rig.diary("b")).containsExactly("kept", "write");
    }

    @Test
    void anEarlierErasBackupSaysNothingOfThisErasParcels() {
        rig.move("a", "host-3");
        rig.move("a", "host-1");
        Backup backup = new Backup(rig.cluster);
        backup.restore();
        rig.runSeconds(10);
        rig.await(rig.newClient().create("later", Rig.TYPE, "host-1", "first"));
        rig.awaitDiary("later", 1);
        assertThat(rig.hostOf("later")).isEqualTo("host-1");
        Runnable release = rig.drop(frame ->
                (frame instanceof GroupFrame.Marked marked ? marked.frame() : frame) instanceof ParcelFrame.Piece);
        rig.on("hop", (turn, _) -> turn.hop("host-3"));
        rig.await(rig.newClient().sender("ops/hop").send("later", "hop"));
        rig.runSeconds(1);
        lose(rig.depotOf("host-3"));

        assertThat(backup.salvage().losses().lost()).isEmpty();

        release.run();
        ask("later", "new");
        assertThat(rig.diary("later")).containsSubsequence("first", "hop", "new");
    }

    /** Gives a cut that has that mistake, which a restore has then undone. */
    private Backup undo(Runnable mistake) {
        Backup before = new Backup(rig.cluster);
        mistake.run();
        Backup undone = new Backup(rig.cluster);
        before.restore();
        rig.runSeconds(10);
        rig.await(rig.newClient().sender("ops/since").ask("a", "since"));
        return undone;
    }

    @Test
    void aRetirementThatARestoreUndidEndsNoAgent() {
        Backup undone = undo(() -> {
            rig.send("a", "retire");
            rig.until(() -> rig.copies() == 1);
        });
        lose(rig.home());

        assertThat(undone.salvage().losses().doubled()).isEmpty();

        ask("a", "new");
        assertThat(rig.diary("a")).containsSubsequence("first", "since", "new");
    }

    @Test
    void norDoesAHopThatItUndidOutrankThePresentCopy() {
        Backup undone = undo(() -> rig.move("a", "host-3"));
        lose(rig.depotOf("host-3"));

        Losses losses = undone.salvage().losses();

        ask("a", "new");
        assertThat(rig.diary("a")).containsSubsequence("first", "since", "new");
        assertThat(losses.outdated()).isEmpty();
        assertThat(losses.conflicts()).anyMatch(clause -> clause.contains("brings back what the restore"));
    }

    @Test
    void anAgentThatWentBackNumbersItsMailAboveWhatAFastClockLeftInLanes() {
        Backup backup = new Backup(rig.cluster);
        servers.forEach(server -> server.machine().skewClock(3_600_000_000L));
        ask("b", "write");
        rig.awaitDiary("a", 2);
        servers.forEach(server -> server.machine().skewClock(0));
        lose(rig.depotOf("host-3"));

        backup.salvage();

        ask("b", "write");
        rig.runSeconds(3);
        assertThat(rig.diary("a")).containsExactly("first", "letter", "letter");
    }

    @Test
    void groupsThatEmptyServersHaveFoundedDoNotOutrankABackupOfALaterEra() {
        new Backup(rig.cluster).restore();
        Backup later = new Backup(rig.cluster);
        rig.cluster.machines().forEach(SimMachine::kill);
        servers.forEach(server -> server.swapFolder(server.folder().empty()));
        rig.cluster.found();
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(5);

        assertThat(later.salvage().agents()).isEqualTo(2);
    }

    @Test
    void aBusyClusterThatEmptiedServersBeganGivesWayToTheBackup() {
        Backup backup = new Backup(rig.cluster);
        rig.cluster.machines().forEach(SimMachine::kill);
        servers.forEach(server -> server.swapFolder(server.folder().empty()));
        rig.cluster.found();
        servers.forEach(server -> rig.cluster.restart(server.machine()));
        ClientNode client = rig.newClient();
        for (int entries = 0; entries < 100; entries++) {
            rig.cluster
                    .founding()
                    .map()
                    .groups()
                    .forEach(group -> rig.await(client.call(group.id(), new BackupRequest.RaiseCut(5))));
        }
        ClusterMap.Host host =
                new ClusterMap.Host("host-7", rig.machine("host-1").region(), "host-7", 0, false);
        rig.await(client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(host), true)));
        rig.runSeconds(3);

        Plan plan = backup.salvage();

        assertThat(plan.agents()).isEqualTo(2);
        assertThat(plan.map().groups())
                .hasSameSizeAs(rig.cluster.founding().map().groups());
        assertThat(plan.losses().droppedCopies())
                .hasSize(plan.map().groups().size() + 1)
                .allMatch(copy -> copy.contains("began afresh"));
    }

    /** Two servers go back behind a message, with their memory, while the third is cut off. Their depot halts. Gives what mends the cut. */
    private Runnable fork(int depot) {
        List<SimServer> others = servers.subList(0, 2);
        others.forEach(server -> server.machine().kill());
        List<MemoryStorage> images = new ArrayList<>();
        for (SimServer server : others) {
            MemoryStorage disk = server.folder().disks().get(depot);
            images.add(disk.copyToAnotherMachine());
            images.getLast().leaveEvidence(disk.evidence());
            rig.cluster.restart(server.machine());
        }
        rig.send("a", "second");
        rig.awaitDiary("a", 2);
        rig.runSeconds(3);
        Runnable mend = rig.network.partition(
                List.of(servers.getLast().machine()),
                others.stream().map(SimServer::machine).toList(),
                true);
        others.forEach(server -> server.machine().kill());
        others.forEach(server -> server.folder().put(depot, images.get(others.indexOf(server))));
        others.forEach(server -> rig.cluster.restart(server.machine()));
        rig.until(() -> !Images.halt(rig.cluster, depot).isEmpty());
        return mend;
    }

    @Test
    void logsThatHaveForkedAreRefusedUntilASideIsChosen() {
        int depot = rig.depotOf("host-1");
        Runnable mend = fork(depot);
        SimRestore restore = new SimRestore(rig.cluster);
        ServerLogs logs = new ServerLogs(restore, restore.site());

        assertThatThrownBy(() -> logs.remains(null))
                .hasMessageContaining("group " + depot + " has one history on server-1, server-2 (halted")
                .hasMessageContaining("and another on server-3.");
        mend.run();
        Plan plan = Backup.tellClients(rig.cluster, restore.run(logs.remains(null, "server-3")));

        assertThat(plan.losses().droppedCopies())
                .containsExactly("depot " + depot + " on server-1, server-2, which has forked from server-3");
        ask("a", "new");
        assertThat(rig.diary("a")).containsExactly("first", "second", "new");
    }

    @Test
    void andSoAreTheirDisksThoughTheseKnowOfNoCommit() {
        var _ = fork(rig.depotOf("host-1"));

        assertThatThrownBy(() -> Remains.salvaged(disks().toList(), Map.of(), null))
                .hasMessageContaining("another on server-3");
    }

    @Test
    void andThoseOfASideThatHeldNoElectionWhileTheOtherWasTrusted() {
        int depot = rig.depotOf("host-1");
        SimServer keeper = rig.leaderOf(depot);
        List<SimServer> others =
                servers.stream().filter(server -> !server.equals(keeper)).toList();
        others.getFirst().machine().kill();
        rig.send("a", "acknowledged");
        rig.awaitDiary("a", 2);
        rig.cluster.hosts().forEach(host -> host.machine().kill());
        keeper.machine().kill();
        others.getLast().machine().kill();
        others.getLast().swapFolder(others.getLast().folder().empty());
        others.forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(5);
        others.forEach(server -> rig.trustDisk(server.machine().name(), depot, true));
        rig.runSeconds(5);
        assertThat(rig.cluster.leader(depot)).isPresent();

        List<DiskCopy> disks = servers.stream()
                .flatMap(server -> DiskCopy.of(server).stream())
                .filter(disk -> disk.group() == depot)
                .toList();
        assertThatThrownBy(() -> Remains.salvaged(disks, Map.of(), null)).hasMessageContaining("--prefer");
    }

    @Test
    void aDeposedLeadersTailIsNoFork() {
        int depot = rig.depotOf("host-1");
        SimServer deposed = rig.leaderOf(depot);
        Runnable mend = rig.network.partition(
                List.of(deposed.machine()),
                servers.stream()
                        .filter(server -> !server.equals(deposed))
                        .map(SimServer::machine)
                        .toList(),
                true);
        rig.send("a", "second");
        rig.awaitDiary("a", 2);

        SimRestore restore = new SimRestore(rig.cluster);
        ServerLogs logs = new ServerLogs(restore, restore.site());
        mend.run();

        Plan plan = Backup.tellClients(rig.cluster, restore.run(logs.remains(null)));

        assertThat(plan.losses().droppedCopies()).isEmpty();
        ask("a", "new");
        assertThat(rig.diary("a")).containsExactly("first", "second", "new");
    }

    @Test
    void aLostHomeIsRebuiltFromTheDepots() {
        rig.move("a", "host-5");
        lose(rig.home());

        Losses losses = Backup.salvage(rig.cluster).losses();

        assertThat(losses.lost()).isEmpty();
        assertThat(losses.forgetfulHomes()).containsExactly("home " + rig.home());
        ask("b", "write");
        assertThat(rig.awaitDiary("a", 2)).containsExactly("first", "letter");
        assertThatThrownBy(() -> rig.create("a", "host-1")).hasMessageContaining("has been used");
    }

    @Test
    void anAgentThatRetiredAfterItsHomesLogEndsIsNotCalledLost() {
        List<Folder> early = copy();
        rig.send("a", "retire");
        rig.until(() -> rig.copies() == 1);
        takeBack(rig.home(), early);

        Losses losses = Backup.salvage(rig.cluster).losses();

        assertThat(losses.lost()).isEmpty();
        assertThat(losses.perhapsRetired()).containsExactly("a");
        rig.runSeconds(3);
        assertThatThrownBy(() -> rig.create("a", "host-1")).hasMessageContaining("has been used");
    }

    @Test
    void aLostRosterIsRebuiltFromTheServersMap() {
        lose(ClusterMap.ROSTER);

        assertThat(Backup.salvage(rig.cluster).losses().emptyGroups()).containsExactly("roster");

        ask("a", "new");
        assertThat(rig.diary("a")).containsExactly("first", "new");
    }

    @Test
    void ofAnAgentInTwoDepotsTheLaterIncarnationIsKept() {
        List<Folder> early = copy();
        rig.move("a", "host-3");
        rig.send("a", "moved");
        rig.awaitDiary("a", 2);
        takeBack(rig.depotOf("host-1"), early);

        Losses losses = Backup.salvage(rig.cluster).losses();

        assertThat(losses.doubled()).containsExactly("a");
        assertThat(losses.conflicts())
                .containsExactly("depot " + rig.depotOf("host-3") + " is later than depot " + rig.depotOf("host-1"));
        ask("a", "new");
        assertThat(rig.diary("a")).containsExactly("first", "moved", "new");
        assertThat(rig.copies()).isEqualTo(2);
    }

    @Test
    void anAgentThatHoppedIntoADepotsLostFutureIsListed() {
        List<Folder> early = copy();
        rig.move("a", "host-3");
        rig.runSeconds(3);
        takeBack(rig.depotOf("host-3"), early);

        assertThat(Backup.salvage(rig.cluster).losses().lost()).containsExactly("a");
    }

    @Test
    void aHomeFromBeforeAHopLearnsOfIt() {
        List<Folder> early = copy();
        rig.move("a", "host-5");
        rig.runSeconds(150);
        takeBack(rig.home(), early);

        assertThat(Backup.salvage(rig.cluster).losses().lost()).isEmpty();

        ask("a", "new");
        assertThat(rig.hostOf("a")).isEqualTo("host-5");
    }

    @Test
    void aHomeFromBeforeABurialRetiresTheNameSoThatMailComesBack() {
        List<Folder> early = copy();
        rig.send("a", "retire");
        rig.until(() -> rig.copies() == 1);
        takeBack(rig.home(), early);

        Backup.salvage(rig.cluster);

        ask("b", "write");
        assertThat(rig.awaitDiary("b", 2)).containsExactly("write", "returned letter");
        assertThat(new Backup(rig.cluster).restore().agents()).isEqualTo(1);
    }

    @Test
    void aDepotFromBeforeARetirementDoesNotReviveTheAgent() {
        List<Folder> early = copy();
        rig.send("a", "retire");
        rig.until(() -> rig.copies() == 1);
        takeBack(rig.depotOf("host-1"), early);

        assertThat(Backup.salvage(rig.cluster).agents()).isEqualTo(1);

        assertThat(rig.copies()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"host-1", "host-3"})
    void withoutSalvageCopiesFromBeforeAndAfterAHopAreRefused(String host) {
        int behind = rig.depotOf(host);
        List<DiskCopy> copies =
                new ArrayList<>(disks().filter(disk -> disk.group() == behind).toList());
        rig.move("a", "host-3");
        rig.runSeconds(3);
        disks().filter(disk -> disk.group() != behind).forEach(copies::add);

        assertThatThrownBy(() -> new SimRestore(rig.cluster).plan(Remains.ofStoppedServers(copies, Map.of())))
                .hasMessageContaining("is later than depot " + behind);
    }

    /** Only mail has passed between them, which the entries of 0.4.0 show. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void andThoseOfWhichOneRestsOnAnEntryThatAnotherLacks(int lacking, boolean onlyInASnapshot) {
        int behind = rig.depotOf("host-1");
        int ahead = rig.depotOf("host-3");
        rig.runSeconds(3);
        LogPosition end = disks().filter(disk -> disk.group() == behind)
                .map(DiskCopy::end)
                .reduce(LogPosition::max)
                .orElseThrow();
        Out entry = new Out(64);
        entry.writeByte(4);
        entry.writeLong(1);
        new CompactRecords()
                .write(
                        entry,
                        new DepotRecord.Heard(Map.of(behind, new LogPosition(end.index() + lacking, end.term()))),
                        1);
        List<DiskCopy> copies = disks().map(disk -> disk.group() == ahead ? with(disk, entry.toBytes()) : disk)
                .map(disk -> disk.group() == ahead && onlyInASnapshot ? snapshotOf(disk) : disk)
                .toList();

        Throwable refusal =
                catchThrowable(() -> new SimRestore(rig.cluster).plan(Remains.ofStoppedServers(copies, Map.of())));

        assertThat(String.valueOf(refusal))
                .contains(lacking == 0 ? "null" : "depot " + ahead + " is later than depot " + behind);
    }

    private static DiskCopy with(DiskCopy copy, byte[] entry) {
        Storage.Recovered disk = copy.disk();
        List<LogEntry> entries = new ArrayList<>(disk.entries());
        entries.add(new LogEntry(disk.end().term(), false, entry));
        return new DiskCopy(
                copy.server(),
                copy.group(),
                new Storage.Recovered(disk.ballot(), disk.snapshot(), entries, ""),
                copy.chunks());
    }

    private static DiskCopy snapshotOf(DiskCopy depot) {
        GroupState state = Offline.state(ClusterMap.Kind.DEPOT, depot.group(), SpillDisk.NONE);
        depot.replayInto(state);
        List<byte[]> chunks = new ArrayList<>();
        state.snapshot(1 << 20, () -> Long.MAX_VALUE).forEachRemaining(chunks::add);
        Storage.Recovered disk = depot.disk();
        Snapshot snapshot = new Snapshot(disk.end().index(), disk.end().term(), disk.roll());
        return new DiskCopy(
                depot.server(), depot.group(), new Storage.Recovered(disk.ballot(), snapshot, List.of(), ""), chunks);
    }

    /** Starts a letter every 20 ms from one depot to another, and stops in the middle of them. */
    private void writeFor(int millis) {
        rig.create("writer", "host-1");
        rig.on("start", (turn, _) -> turn.setTimer("next", Duration.ofMillis(20)));
        rig.on("timer next", (turn, _) -> {
            int number = turn.get(Rig.COUNT, 0) - 2;
            turn.send("b", "letter " + number);
            if (number + 1 < LETTERS) {
                turn.setTimer("next", Duration.ofMillis(20));
            }
        });
        rig.runSeconds(3);
        rig.send("writer", "start");
        rig.runSeconds(millis / 1e3);
    }

    private void assertEveryLetterOnce() {
        rig.runSeconds(5);
        assertThat(rig.awaitDiary("b", LETTERS)).isEqualTo(Rig.numbered("letter ", LETTERS));
    }

    static IntStream moments() {
        return IntStream.range(0, 12).map(i -> 15 + 7 * i);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void copiesOfOneMomentPassWhateverWasUnderWay(int millis) {
        writeFor(millis);
        Remains copies = Remains.ofStoppedServers(disks().toList(), Map.of());

        Backup.tellClients(rig.cluster, new SimRestore(rig.cluster).run(copies));

        assertEveryLetterOnce();
    }

    /** One depot hears of the cut that much later than the other. */
    @ParameterizedTest
    @MethodSource("moments")
    void partsOfACutThatAreMillisecondsApartAreRight(int millis) {
        writeFor(millis);
        rig.network.lengthen(
                rig.leaderOf(rig.depotOf(millis % 2 == 0 ? "host-1" : "host-3")).machine(),
                (millis - 14) * World.MILLI / 2);

        new Backup(rig.cluster).restore();

        assertEveryLetterOnce();
    }

    @Test
    void andSoAreTheCopiesOfAMinority() {
        assertThatThrownBy(() -> new SimRestore(rig.cluster)
                        .plan(Remains.ofStoppedServers(DiskCopy.of(servers.getFirst()), Map.of())))
                .hasMessageContaining("are missing or damaged");
    }

    private Stream<DiskCopy> disks() {
        return servers.stream().flatMap(server -> DiskCopy.of(server).stream());
    }
}
