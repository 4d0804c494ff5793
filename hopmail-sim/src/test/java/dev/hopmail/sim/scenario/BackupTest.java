package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.Catalog;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.backup.Retention;
import dev.hopmail.core.backup.Verifier;
import dev.hopmail.core.call.BackupAnswer;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.AgentImages;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.SimSpill;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a running cluster. The seeded runs check cuts under faults. */
final class BackupTest {
    private static final BackupJob.Settings ONCE = BackupJob.Settings.once("ours");

    private final Rig rig = new Rig();
    private final MemoryStore store = new MemoryStore();

    private CompletableFuture<Manifest> start(BackupJob.Settings settings) {
        return BackupJob.start(rig.newClient(), store, settings, BackupJob.Listener.NONE);
    }

    private Manifest backUp() {
        return rig.await(start(ONCE));
    }

    private Verifier.Summary verify() {
        try (Backup backup = Backup.open(store)) {
            return Verifier.verify(backup, SimSpill.temporary(backup.manifest().cut()));
        }
    }

    private static BackupJob.Settings following(int keep) {
        return new BackupJob.Settings(
                "ours",
                Duration.ofSeconds(1),
                true,
                new Retention(keep, Duration.ZERO),
                ONCE.bytesPerSecond(),
                ONCE.patience(),
                Duration.ofSeconds(5));
    }

    private static boolean raises(Frame frame) {
        return frame instanceof CallFrame.Call call && call.request() instanceof BackupRequest.RaiseCut;
    }

    @Test
    void itHasAgentsWaitingMailAndCode() {
        rig.create("a", "host-1");
        rig.create("b", "host-3");
        rig.create("gone", "host-5");
        rig.await(rig.client.retire("gone"));
        rig.await(rig.client.pause("b"));
        rig.send("b", "waits");
        new RosterDesk(rig).deploy(1, Rig.TYPE);

        var _ = backUp();

        Verifier.Summary holds = verify();
        assertThat(List.of(holds.agents(), holds.retired(), holds.messages())).containsExactly(2L, 1L, 1L);
        assertThat(holds.bundles()).isEqualTo(1);
    }

    @Test
    void theDigestFollowsTheStateAndNotTheFiles() {
        rig.create("a", "host-1");
        rig.runSeconds(3);
        var _ = backUp();
        String first = verify().digest();
        rig.onDisksOf(rig.depotOf("host-1"), disk -> disk.snapshotEvery(1));
        rig.runSeconds(1);

        assertThat(backUp().parts()).anyMatch(part -> part.snapshotIndex() > 0);
        assertThat(verify().digest()).isEqualTo(first);
        rig.send("a", "more");
        var _ = backUp();
        assertThat(verify().digest()).isNotEqualTo(first);
    }

    @Test
    void framesCarryNoNumberUnlessACutIsUnderWay() {
        rig.create("a", "host-1");
        rig.create("b", "host-3");
        rig.on("ping", (turn, _) -> turn.send("b", "pong"));
        AtomicInteger marked = new AtomicInteger();
        rig.network.tap((_, _, frame, _) -> marked.addAndGet(frame instanceof GroupFrame.Marked ? 1 : 0) >= 0);
        rig.send("a", "ping");
        rig.awaitDiary("b", 1);
        assertThat(marked).hasValue(0);

        var _ = backUp();
        rig.send("a", "ping");
        rig.awaitDiary("b", 2);
        assertThat(marked.getAndSet(0)).isPositive();
        rig.send("a", "ping");
        rig.awaitDiary("b", 3);
        assertThat(marked).hasValue(0);
    }

    @Test
    void mailThatCarriesANumberNeedsNoRepeat() {
        rig.create("a", "host-1");
        rig.create("b", "host-3");
        rig.on("ping", (turn, _) -> turn.send("b", "pong"));
        rig.send("a", "ping");
        rig.awaitDiary("b", 1);
        var _ = backUp();

        rig.send("a", "ping");
        rig.runSeconds(0.05);

        assertThat(rig.diary("b")).hasSize(2);
    }

    @Test
    void aCutIsNotBelowTheNumberThatAKilledBackupLeftInOneGroup() {
        rig.create("a", "host-1");
        rig.runSeconds(3);
        rig.await(rig.client.call(rig.depotOf("host-1"), new BackupRequest.RaiseCut(5)));
        rig.send("a", "acknowledged");

        assertThat(backUp().cut()).isEqualTo(5);
        assertThat(turnsInTheCut()).containsEntry("a", 2L);
    }

    @Test
    void theNumberOutlastsTheLossOfItsFirstFrame() {
        Runnable mend = raiseOnlyTheSender();
        AtomicInteger marked = new AtomicInteger();
        Runnable losses = rig.drop(frame -> frame instanceof GroupFrame.Marked && marked.getAndIncrement() < 2);
        rig.send("a", "ping");
        rig.awaitDiary("b", 2);
        losses.run();
        mend.run();

        assertThat(turnsInTheCut()).containsEntry("a", 2L).containsEntry("b", 2L);
    }

    @Test
    void aNumberThatRisesEndsTheOpenEntry() {
        Runnable mend = raiseOnlyTheSender();
        int depot = rig.depotOf("host-3");
        SimServer.Running leader = rig.leaderOf(depot).members().get(depot);
        // Mail for a paused agent is logged as it arrives. So often an entry is begun that one is open by then.
        rig.await(rig.client.pause("b"));
        for (long at = 0; at < 50 * World.MILLI; at += 5_000) {
            rig.world.after(
                    at, () -> leader.thread().execute(() -> leader.member().afterCommit(() -> {})));
        }
        rig.send("a", "ping");
        rig.until(() -> leader.member().appliedCut() == 2);
        mend.run();

        assertThat(turnsInTheCut()).containsEntry("a", 2L).containsEntry("b", 2L);
        assertThat(verify().messages()).isZero();
    }

    /** Starts a cut after one ping from a to b, which reaches only a's depot until the returned action finishes it. */
    private Runnable raiseOnlyTheSender() {
        rig.create("a", "host-1");
        rig.create("b", "host-3");
        rig.on("ping", (turn, _) -> turn.send("b", "pong"));
        rig.send("a", "ping");
        rig.awaitDiary("b", 1);
        Runnable mend = rig.drop(
                frame -> frame instanceof CallFrame.Call call && call.request().equals(new BackupRequest.RaiseCut(1)));
        CompletableFuture<Manifest> backup = start(ONCE);
        rig.runSeconds(1);
        rig.await(rig.client.call(rig.depotOf("host-1"), new BackupRequest.RaiseCut(2)));
        return () -> {
            mend.run();
            assertThat(rig.await(backup).cut()).isZero();
        };
    }

    /** An agent's arrival is its first. */
    private Map<String, Long> turnsInTheCut() {
        Map<String, Long> turns = new TreeMap<>();
        try (Backup backup = Backup.open(store)) {
            var _ = Verifier.verify(backup, SimSpill.temporary(1), (_, state) -> {
                if (state.service() instanceof Depot depot) {
                    AgentImages.of(depot.state()).forEach(agent -> turns.put(agent.name(), agent.turns()));
                }
            });
        }
        return turns;
    }

    @Test
    void leadersAreNotRead() {
        // Leadership moves off the first members, and some of it to those that a backup asks first.
        SimServer last = rig.cluster.servers().getLast();
        List<SimServer> others = rig.cluster.servers().subList(0, 2);
        for (SimServer other : others) {
            other.machine().kill();
            rig.runSeconds(2);
            rig.cluster.restart(other.machine());
            rig.runSeconds(2);
        }
        assertThat(last.members().values()).anyMatch(running -> running.member().leading());
        List<Boolean> leading = new ArrayList<>();
        rig.network.tap((_, _, frame, _) ->
                !(frame instanceof CallFrame.Return answer && answer.answer() instanceof BackupAnswer.Entries entries)
                        || leading.add(entries.extent().leading()));

        var _ = backUp();

        assertThat(leading).containsOnly(false);
    }

    @Test
    void anEntryThatHasNotCommittedIsNotRead() {
        int depot = rig.depotOf("host-1");
        SimServer leader = rig.leaderOf(depot);
        rig.drop(frame -> frame instanceof LogFrame);
        var _ = rig.client.call(depot, new BackupRequest.RaiseCut(1));
        rig.runSeconds(0.1);

        BackupAnswer.Entries read = (BackupAnswer.Entries) rig.await(
                rig.client.callMember(leader.machine().name(), depot, new BackupRequest.ReadLog(LogPosition.START, 1)));

        assertThat(read.last().index())
                .isEqualTo(read.extent().commitIndex())
                .isLessThan(leader.members().get(depot).member().logStatus().lastIndex());
    }

    @Test
    void numbersOutlastSnapshotsAndRestarts() {
        long first = backUp().cut();
        rig.cluster
                .founding()
                .map()
                .groups()
                .forEach(group -> rig.onDisksOf(group.id(), disk -> disk.snapshotEvery(1)));
        rig.runSeconds(2);
        List<SimMachine> servers =
                rig.cluster.servers().stream().map(SimServer::machine).toList();
        servers.forEach(SimMachine::kill);
        servers.forEach(rig.cluster::restart);

        assertThat(backUp().cut()).isEqualTo(first + 1);
    }

    @Test
    void aGroupThatIsFoundedDuringACutIsInIt() {
        Runnable mend = rig.drop(BackupTest::raises);
        CompletableFuture<Manifest> backup = start(ONCE);
        rig.runSeconds(1);
        ClusterMap.Host host =
                new ClusterMap.Host("host-7", rig.machine("host-1").region(), "host-7", 0, false);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(host), true)));
        mend.run();

        assertThat(rig.await(backup).parts())
                .hasSize(rig.cluster.founding().map().groups().size() + 1);
        assertThat(verify().agents()).isZero();
    }

    @Test
    void groupsOfDifferentCutsAreRefused() {
        rig.create("a", "host-1");
        Manifest early = backUp();
        rig.move("a", "host-3");
        rig.runSeconds(2);
        Manifest late = backUp();

        assertThatThrownBy(() -> verifyMixed(late, early, "host-1"))
                .hasMessageContainingAll("a is in depot", "has a parcel that");
        assertThatThrownBy(() -> verifyMixed(late, early, "host-3"))
                .hasMessageContainingAll("a is in no depot or parcel", "has dropped a parcel");
    }

    private void verifyMixed(Manifest late, Manifest early, String host) {
        List<Manifest.Part> parts = new ArrayList<>(late.parts());
        int depot = rig.depotOf(host);
        parts.set(depot, early.parts().get(depot));
        new Catalog(store)
                .add(new Manifest(
                        late.cluster(),
                        "ours",
                        late.era(),
                        late.founding(),
                        late.cut(),
                        late.format(),
                        0,
                        false,
                        parts,
                        0));
        var _ = verify();
    }

    @Test
    void pruningSparesSingleBackups() {
        long single = backUp().cut();
        var _ = start(following(2));
        rig.runSeconds(8);

        List<Catalog.Id> kept = new Catalog(store).cuts();
        assertThat(kept).hasSize(3).first().extracting(Catalog.Id::cut).isEqualTo(single);
        assertThat(kept.getLast().cut()).isGreaterThan(single + 5);
        try (Backup latest = Backup.open(store)) {
            assertThat(Backup.checkAll(store, latest.manifest())).isEqualTo(3);
        }
    }

    @Test
    void theRosterAlertsOnceCutsHaveStopped() {
        assertThat(rosterStatus().backup()).isNull();
        var _ = start(following(2));
        rig.runSeconds(8);
        assertThat(rosterStatus().alerts()).isEmpty();

        rig.cluster.clientMachines().getLast().kill();
        rig.onDisksOf(ClusterMap.ROSTER, disk -> disk.snapshotEvery(1));
        rig.runSeconds(1);
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(6);
        assertThat(rosterStatus().backup().seconds()).isBetween(7L, 9L);
        assertThat(rosterStatus().alerts()).extracting(DepotStatus.Alert::kind).containsExactly("backup-old");

        var _ = backUp();
        assertThat(rosterStatus().alerts()).isEmpty();
    }

    private ServerAnswer.RosterStatus rosterStatus() {
        return rig.leaderOf(ClusterMap.ROSTER)
                .members()
                .get(ClusterMap.ROSTER)
                .service()
                .rosterStatus();
    }

    @Test
    void aFullDiskLeavesOnlyTheEarlierBackup() {
        var _ = backUp();
        List<String> before = store.names();
        int writes = 0;
        for (boolean failed = true; failed; writes++) {
            store.fillAfter(writes);
            CompletableFuture<Manifest> backup = start(ONCE);
            rig.until(backup::isDone);
            failed = new Catalog(store).cuts().size() == 1;
            assertThat(!failed || backup.isCompletedExceptionally()).isTrue();
            assertThat(store.names().equals(before)).isEqualTo(failed);
            var _ = verify();
        }
        assertThat(writes).isGreaterThan(before.size());
    }

    @Test
    void anotherClustersFolderIsRefused() {
        var _ = backUp();
        List<String> before = store.names();

        assertThatThrownBy(() -> rig.await(start(BackupJob.Settings.once("theirs"))))
                .hasMessageContaining("another cluster");
        assertThat(store.names()).isEqualTo(before);
    }

    @Test
    void onlyAnAdminReadsLogs() {
        ClientNode sender = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(5), new Identity(Identity.Role.SEND, "app"));

        assertThatThrownBy(() -> rig.await(sender.callMember("server-1", 1, new BackupRequest.DescribeLog())))
                .isInstanceOf(HopmailException.class)
                .hasMessageContaining("ADMIN");
        assertThatThrownBy(() -> rig.await(BackupJob.start(sender, store, ONCE, BackupJob.Listener.NONE)))
                .isInstanceOf(HopmailException.class);
        assertThat(store.names()).isEmpty();
    }

    @Test
    void aGroupWithoutALeaderIsNamed() {
        int depot = rig.depotOf("host-1");
        rig.onDisksOf(depot, disk -> disk.fail("broken"));
        CompletableFuture<Manifest> backup = start(ONCE);
        rig.runSeconds(30);

        assertThatThrownBy(() -> rig.await(backup))
                .isInstanceOf(BackupException.class)
                .hasMessage("no cut was taken, since depot " + depot + " has no leader that answers");
        assertThat(store.names()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aFollowerWhoseDiskHangsDuringASnapshotIsPassedOver(int follower) {
        rig.create("a", "host-1");
        int depot = rig.depotOf("host-1");
        List<SimServer> followers = new ArrayList<>(rig.cluster.servers());
        followers.remove(rig.leaderOf(depot));
        var disk = followers.get(follower).folder().disks().get(depot);
        disk.syncDelay(3_600 * World.SECOND, 3_600 * World.SECOND);
        disk.snapshotEvery(1);
        rig.runSeconds(1);
        rig.await(rig.sender.ask("a", "acknowledged"));

        var _ = backUp();

        assertThat(turnsInTheCut()).containsEntry("a", 2L);
    }
}
