package dev.hopmail.runtime.server;

import static dev.hopmail.runtime.server.KeptCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.Verifier;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.backup.BackupFolder;
import dev.hopmail.runtime.bundle.Bundles;
import dev.hopmail.runtime.cluster.ClusterFolder;
import dev.hopmail.runtime.cluster.Ports;
import dev.hopmail.runtime.disk.SpillFolder;
import dev.hopmail.runtime.restore.CopiedFolders;
import dev.hopmail.runtime.restore.RestoreClient;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts servers on the data that each release wrote. A failure means that a format has changed: teach the code to read
 * the old one, and leave the fixture alone.
 */
class KeptDataTest {
    static final Path FIXTURES = Path.of("src/test/resources/releases");

    // A fixture has the same agents twice: made before its snapshots, and after them.
    static final String IN_SNAPSHOT = "snapshot-";
    static final String IN_LOG = "log-";
    private static final List<String> PREFIXES = List.of(IN_SNAPSHOT, IN_LOG);

    static Stream<Path> fixtures() throws IOException {
        return archivesIn(FIXTURES);
    }

    static Stream<Path> backups() throws IOException {
        return archivesIn(FIXTURES.resolveSibling("backups"));
    }

    private static Stream<Path> archivesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList().stream();
        }
    }

    @ParameterizedTest
    @MethodSource("fixtures")
    void aReleasesDataOpensAndItsWorkCarriesOn(Path fixture, @TempDir Path temp) throws IOException {
        unpack(fixture, temp);
        MapFile saved = new MapFile(ClusterFolder.open(temp).data("server-0"), "local", "server-0");
        ClusterMap map = atFreePorts(Objects.requireNonNull(saved.load()));
        ClusterFolder folder = ClusterFolder.create(temp, map);
        try (KeptCluster cluster = new KeptCluster(folder, map)) {
            PREFIXES.forEach(prefix -> checkWhatWaits(cluster, prefix));
            await("pointers", () -> pointers(cluster.client), 2L);
            assertThat(new Bundles(cluster.client).list().bundles())
                    .extracting(Bundle::name)
                    .containsExactlyInAnyOrder("keeper.jar", "second.jar");
            assertThat(cluster.client.audit().join())
                    .extracting(AuditEntry::subject)
                    .contains(IN_SNAPSHOT + "paused", IN_LOG + "paused");

            cluster.startHosts(
                    command -> CompletableFuture.completedFuture(new Connector.Result(true, command.device())));
            PREFIXES.forEach(prefix -> checkThatItCarriesOn(cluster, prefix));
        }
        // Damage is repaired from peers, which must not hide that a file could not be read.
        map.servers()
                .forEach(server -> map.groups()
                        .forEach(group ->
                                assertThat(snapshot(folder, server, group)).exists()));
    }

    /** The archives are copies of stopped servers' folders, as each release's manual made its backups. */
    @ParameterizedTest
    @MethodSource("fixtures")
    void andItIsRestoredWholeOntoEmptyServers(Path fixture, @TempDir Path temp) throws IOException {
        Path copies = temp.resolve("copies");
        unpack(fixture, copies);
        CopiedFolders folders = new CopiedFolders(CopiedFolders.under(copies), _ -> {});
        boolean provable = fixture.endsWith("0.4.0.zip");
        if (!provable) {
            assertThatThrownBy(folders::even).hasMessageContaining("--salvage");
        }
        MapFile.Saved saved = MapFile.savedIn(ClusterFolder.open(copies).data("server-0"));
        checkRestore(
                provable ? folders.even() : folders.salvaged(),
                Objects.requireNonNull(saved).map(),
                temp.resolve("new"));
    }

    /** Each was taken by its release's own command, from servers that ran on the archive of the same name. */
    @ParameterizedTest
    @MethodSource("backups")
    void soIsItsBackup(Path archive, @TempDir Path temp) throws IOException {
        unpack(archive, temp.resolve("backup"));
        unpack(FIXTURES.resolve(archive.getFileName()), temp.resolve("old"));
        MapFile.Saved saved =
                MapFile.savedIn(ClusterFolder.open(temp.resolve("old")).data("server-0"));
        try (Backup backup = Backup.open(new BackupFolder(temp.resolve("backup")))) {
            var _ = Verifier.verify(backup, SpillFolder.temporary());
            checkRestore(Remains.of(backup), Objects.requireNonNull(saved).map(), temp.resolve("new"));
        }
    }

    private static void checkRestore(Remains remains, ClusterMap old, Path target) throws IOException {
        ClusterMap map = atFreePorts(old).inEra(Era.FIRST, List.of());
        ClusterFolder folder = ClusterFolder.create(target, map);
        Credentials admin = Credentials.load(folder.credentials(ClusterFolder.ADMIN));

        try (KeptCluster cluster = new KeptCluster(folder, map);
                RestoreClient client = new RestoreClient(map.seeds(), admin, Hopmail.DEFAULT_TIMEOUT)) {
            Plan plan = client.plan(remains, client.site(map), UnaryOperator.identity(), _ -> {});
            Restorer restorer = new Restorer(client, plan, _ -> {});
            restorer.stage();
            restorer.announce();
            client.awaitServing(plan, Duration.ofMinutes(2));

            assertThat(plan.losses().lost()).isEmpty();
            assertThat(plan.losses().conflicts()).isEmpty();
            await(
                    "the new era",
                    () -> cluster.client.topology().join().map().era(),
                    plan.map().era());
            PREFIXES.forEach(prefix -> checkWhatWaits(cluster, prefix));
            assertThat(new Bundles(cluster.client).list().bundles()).hasSize(2);
            assertThat(((RosterAnswer.Upgrade) askRoster(cluster, new RosterRequest.ReadUpgrade())).level())
                    .isGreaterThanOrEqualTo(Release.CURRENT.oldest());

            cluster.startHosts(_ -> new CompletableFuture<>());
            await("the locks", () -> locked(cluster), Set.of(Target.wholeHost("host-0"), Target.wholeHost("host-1")));
        }
    }

    private static Answer askRoster(KeptCluster cluster, RosterRequest request) {
        return cluster.client.call(ClusterMap.ROSTER, request).join();
    }

    private static Set<Target> locked(KeptCluster cluster) {
        return ((RosterAnswer.Locks) askRoster(cluster, new RosterRequest.ListLocks("")))
                .locks().stream().map(Lock::target).collect(Collectors.toSet());
    }

    private static void checkWhatWaits(KeptCluster cluster, String prefix) {
        ClientNode client = cluster.client;
        AgentInfo paused = client.inspect(prefix + "paused").join();
        assertThat(paused.phase()).isEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(paused.mailbox()).isEqualTo(2);
        assertThat(paused.timers()).isOne();
        assertThat(cluster.diary(prefix + "paused")).isEqualTo("wait");
        assertThat(client.inspect(prefix + "teller").join().outbox()).isOne();
        assertThat(client.inspect(prefix + "opener").join().effects())
                .extracting(AgentInfo.PendingEffect::device)
                .containsExactly(prefix + "breaker");
        assertThat(client.inspect(prefix + "hopper").join().trail())
                .extracting(AgentInfo.Hop::host)
                .startsWith("host-0", "host-1");
        assertThat(cluster.diary(prefix + "hopper")).isEqualTo("hop ask");
        assertThatThrownBy(client.locate(prefix + "retired")::join)
                .cause()
                .isInstanceOfSatisfying(
                        HopmailException.class,
                        refusal -> assertThat(refusal.problem()).isEqualTo(Problem.RETIRED));

        Lane lane = client.openLane(ClusterFolder.ADMIN, prefix + "asked").join();
        assertThat(lane.last()).isOne();
        assertThat(client.post(lane, 1, Payload.of("ask"), null).join().status())
                .isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(client.post(lane, 1, Payload.of("other"), null)
                        .exceptionally(Receipt::of)
                        .join()
                        .problem())
                .isEqualTo(Problem.NUMBER_REUSED);
        assertThat(client.awaitReply(lane, 1).join()).contains(Payload.of("answer"));
    }

    private static void checkThatItCarriesOn(KeptCluster cluster, String prefix) {
        cluster.client.resume(prefix + "paused").join();
        cluster.client.create(prefix + "unborn", "Keeper").join();
        await("the mailbox", () -> cluster.diary(prefix + "paused").replace(" bell", ""), "wait first second");
        await("the timer", () -> cluster.diary(prefix + "paused").contains("bell"), true);
        await("the outbox", () -> cluster.diary(prefix + "unborn"), "told");
        await("the effect", () -> cluster.diary(prefix + "opener"), "open " + prefix + "breaker");
    }

    private static long pointers(ClientNode client) {
        return client.status().join().stream()
                .mapToLong(member -> member.depot() == null ? 0 : member.depot().pointers())
                .sum();
    }

    static Path snapshot(ClusterFolder folder, ClusterMap.Server server, ClusterMap.Group group) {
        return folder.data(server.name()).resolve("snapshots").resolve(group.id() + ".snapshot");
    }

    /** Its version is far ahead, so that the roster's map never brings the old ports back. */
    static ClusterMap atFreePorts(ClusterMap map) throws IOException {
        Iterator<String> addresses = Ports.free(map.servers().size()).iterator();
        List<ClusterMap.Server> moved = map.servers().stream()
                .map(old -> new ClusterMap.Server(old.name(), addresses.next(), old.region(), old.machine()))
                .toList();
        return new ClusterMap(
                        map.cluster(),
                        map.version() + 1_000,
                        moved,
                        map.groups(),
                        map.hosts(),
                        map.agentTypes(),
                        map.bundle())
                .inEra(map.era(), map.restores());
    }

    static void unpack(Path archive, Path folder) throws IOException {
        try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
    }
}
