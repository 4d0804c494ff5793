package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.BackupStore;
import dev.hopmail.core.backup.Catalog;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.backup.Retention;
import dev.hopmail.core.backup.Verifier;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup's folder, and a job that keeps it current, outlast whatever befalls their cluster. */
final class LastingBackupTest implements BackupJob.Listener {
    private static final BackupJob.Settings ONCE = BackupJob.Settings.once("ours");

    private final Rig rig = new Rig();
    private final MemoryStore store = new MemoryStore();
    private final Catalog catalog = new Catalog(store);
    private final List<Manifest> taken = new ArrayList<>();
    private String trouble = "";

    @BeforeEach
    void createAnAgent() {
        rig.create("a", "host-1");
    }

    @Override
    public void taken(Manifest manifest) {
        taken.add(manifest);
    }

    @Override
    public void trouble(String what) {
        trouble = what;
    }

    private CompletableFuture<Manifest> start(BackupJob.Settings settings) {
        return BackupJob.start(rig.newClient(), store, settings, this);
    }

    private CompletableFuture<Manifest> keepCurrent(boolean follow) {
        return start(new BackupJob.Settings(
                "ours",
                Duration.ofSeconds(1),
                follow,
                new Retention(2, Duration.ZERO),
                ONCE.bytesPerSecond(),
                ONCE.patience(),
                Duration.ZERO));
    }

    private long restore(Catalog.Id cut) {
        return new SimRestore(rig.cluster)
                .run(Remains.of(Backup.open(store, cut)))
                .map()
                .era();
    }

    private long agentsInTheNewestCut() {
        try (Backup backup = Backup.open(store)) {
            var _ = Backup.checkAll(store, backup.manifest());
            return Verifier.verify(backup, SpillDisk.NONE).agents();
        }
    }

    private void emptyEveryServer() {
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster
                .servers()
                .forEach(server -> server.swapFolder(server.folder().empty()));
        rig.cluster.found();
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
    }

    @Test
    void aClusterThatHasLostEverythingDoesNotOverwriteItsBackup() {
        var _ = rig.await(start(ONCE));
        List<String> before = store.names();
        emptyEveryServer();

        assertThatThrownBy(() -> rig.await(start(ONCE))).hasMessageContaining("gone back behind cut 0");
        assertThat(store.names()).isEqualTo(before);
        assertThat(agentsInTheNewestCut()).isOne();
    }

    @Test
    void aCutThatIsUnderWayWhenEverythingIsLostIsNotFinishedOnTheEmptyCluster() {
        var _ = rig.await(start(ONCE));
        Runnable mend = rig.drop(
                frame -> frame instanceof CallFrame.Call call && call.request().equals(new BackupRequest.RaiseCut(2)));
        var _ = keepCurrent(true);
        rig.runSeconds(1);
        emptyEveryServer();
        mend.run();
        rig.runSeconds(20);

        assertThat(catalog.cuts()).hasSize(1);
        assertThat(trouble).contains("gone back behind cut 0");
    }

    @Test
    void aClusterSharesNoFolderWithItsDrill() {
        Manifest cut = rig.await(start(ONCE));
        String drill = Manifest.nameOf(rig.cluster.topology().map().asDrill(true));
        catalog.add(new Manifest(
                drill, "ours", cut.era(), cut.founding(), cut.cut(), cut.format(), 0, false, cut.parts(), 0));

        assertThatThrownBy(() -> rig.await(start(ONCE))).hasMessageContaining("(drill)");
    }

    @Test
    void aClusterOfAnEarlierEraHidesNoCutOfALaterOne() {
        Manifest cut = rig.await(start(ONCE));
        catalog.add(new Manifest(cut.cluster(), "ours", cut.era() + 1, 7, 0, cut.format(), 0, false, cut.parts(), 0));

        assertThatThrownBy(() -> rig.await(start(ONCE))).hasMessageContaining("gone back behind cut 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobWaitsForTheRestoreOfAClusterThatHasLostEverything(boolean follow) {
        var _ = keepCurrent(follow);
        rig.runSeconds(3.5);
        List<Catalog.Id> before = catalog.cuts();
        emptyEveryServer();
        rig.runSeconds(20);

        assertThat(catalog.cuts()).isEqualTo(before);
        assertThat(agentsInTheNewestCut()).isOne();
        assertThat(trouble).contains("gone back behind cut");

        long era = restore(catalog.latest());
        rig.until(() -> catalog.latest().era() == era);
        assertThat(agentsInTheNewestCut()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobGoesOnAfterARestoreThatHasFewerGroups(boolean follow) {
        Manifest early = rig.await(start(ONCE));
        ClusterMap.Host host =
                new ClusterMap.Host("host-7", rig.machine("host-1").region(), "host-7", 0, false);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(host), true)));
        rig.create("lost", "host-1");
        CompletableFuture<Manifest> job = keepCurrent(follow);
        rig.until(() -> taken.size() > 3);
        assertThat(taken.getLast().parts()).hasSize(early.parts().size() + 1);
        rig.onDisksOf(taken.getLast().parts().getLast().group(), disk -> disk.fail("broken"));
        rig.runSeconds(5);
        List<Catalog.Id> before = catalog.cuts();

        long era = restore(before.getFirst());
        rig.runSeconds(20);

        assertThat(job).isNotDone();
        assertThat(catalog.latest().era()).isEqualTo(era);
        assertThat(agentsInTheNewestCut()).isOne();
        assertThat(catalog.cuts()).containsAll(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJobCopiesAfreshWhatIsDeletedOrReplacedInItsFolder(boolean follow) {
        var _ = keepCurrent(follow);
        rig.runSeconds(3.5);
        store.names().forEach(store::delete);
        taken.clear();
        rig.until(() -> !taken.isEmpty());
        assertThat(agentsInTheNewestCut()).isOne();

        store.publish(taken.getLast().files().getFirst().name(), new byte[1]);
        taken.clear();
        rig.until(() -> taken.size() == 2);
        assertThat(agentsInTheNewestCut()).isOne();
    }

    private static BackupJob.Settings keeping(int cuts, Duration age) {
        return new BackupJob.Settings(
                "ours", null, false, new Retention(cuts, age), ONCE.bytesPerSecond(), ONCE.patience(), Duration.ZERO);
    }

    @Test
    void cutsIntoAnotherFolderDoNotHideThatTheClusterHasGoneBack() {
        List<SimServer> servers = rig.cluster.servers();
        rig.cluster
                .founding()
                .map()
                .hosts()
                .forEach(host -> rig.machine(host.name()).kill());
        List<Folder> images = servers.stream()
                .map(server -> server.folder().copyToAnotherMachine())
                .toList();
        var _ = rig.await(start(keeping(1, Duration.ZERO)));
        List<String> before = store.names();
        servers.forEach(server -> server.machine().cutPower());
        servers.forEach(server -> server.swapFolder(images.get(servers.indexOf(server))));
        servers.forEach(server -> rig.cluster.restart(server.machine()));

        var _ = rig.await(BackupJob.start(rig.newClient(), new MemoryStore(), ONCE, this));

        assertThatThrownBy(() -> rig.await(start(keeping(1, Duration.ZERO))))
                .hasMessageContaining("gone back behind cut 0");
        assertThat(store.names()).isEqualTo(before);
    }

    @Test
    void aCutThatTheLogsNoLongerRememberIsNeverPruned() {
        long forgotten = rig.await(start(keeping(1, Duration.ZERO))).cut();
        for (int elections = 0; elections < 130; elections++) {
            SimMachine leader = rig.leaderOf(ClusterMap.ROSTER).machine();
            leader.kill();
            rig.cluster.restart(leader);
            rig.until(() -> rig.cluster.leadingServer(ClusterMap.ROSTER).isPresent());
        }

        var _ = rig.await(start(keeping(1, Duration.ZERO)));
        long newest = rig.await(start(keeping(1, Duration.ZERO))).cut();

        assertThat(catalog.cuts()).extracting(Catalog.Id::cut).containsExactly(forgotten, newest);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, -30})
    void aBackupUnderAWrongClockNeitherPrunesNorIsPrunedEarly(int days) {
        BackupJob.Settings settings = keeping(1, Duration.ofSeconds(20));
        var _ = rig.await(start(settings));
        SimMachine wrong = rig.cluster.addClientMachine();
        wrong.skewClock(TimeUnit.DAYS.toMicros(days));
        var _ = rig.await(BackupJob.start(rig.cluster.connect(wrong, Duration.ofSeconds(5)), store, settings, this));
        var _ = rig.await(start(settings));
        assertThat(catalog.cuts()).hasSize(3);

        rig.runSeconds(25);
        var _ = rig.await(start(settings));
        assertThat(catalog.cuts()).extracting(Catalog.Id::cut).doesNotContain(0L, 2L);
    }

    @Test
    void noCutTakesTheNumberOfAnEarlierErasCut() {
        for (int cuts = 0; cuts < 3; cuts++) {
            var _ = rig.await(start(ONCE));
        }
        var _ = restore(catalog.find(0));

        assertThat(rig.await(start(ONCE)).cut()).isEqualTo(3);
    }

    @Test
    void aStaleLatestHidesNoNewerCut() {
        var _ = rig.await(start(ONCE));
        byte[] stale;
        try (BackupStore.Reader latest = store.open("latest")) {
            stale = latest.read(0, (int) latest.size());
        }
        rig.create("b", "host-3");
        var _ = rig.await(start(ONCE));

        store.publish("latest", stale);

        assertThat(agentsInTheNewestCut()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOvergrownCopyIsReplacedAndPruned(boolean follow) {
        int depot = rig.depotOf("host-1");
        rig.onDisksOf(depot, disk -> disk.snapshotEvery(Integer.MAX_VALUE));
        var _ = keepCurrent(follow);
        rig.await(rig.client.pause("a"));
        String letter = "x".repeat(500_000);
        for (int sent = 0; sent < 140; sent++) {
            rig.send("a", letter);
            rig.await(rig.client.purge("a"));
        }
        rig.runSeconds(3);
        Manifest.File overgrown = taken.getLast().parts().get(depot).log();
        assertThat(overgrown.bytes()).isGreaterThan(64 << 20);

        rig.onDisksOf(depot, disk -> disk.snapshotEvery(1));
        rig.until(() -> !store.names().contains(overgrown.name()));

        assertThat(taken.getLast().bytes()).isLessThan(1 << 20);
        assertThat(agentsInTheNewestCut()).isOne();
    }
}
