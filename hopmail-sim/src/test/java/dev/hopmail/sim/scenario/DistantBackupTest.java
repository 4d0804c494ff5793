package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DistantBackupTest {
    private final Dice noise = new Dice(1);

    /** Adds 3 MB a second to its depot's log. */
    private record Writer(Dice noise) implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            write(turn);
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            write(turn);
        }

        private void write(Turn turn) {
            turn.set(StateKey.bytes("page"), noise.bytes(60_000));
            turn.setTimer("again", turn.now().plusMillis(20), "");
        }
    }

    /** Small reads would copy 2 MB a second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOvertakesALogThatGrowsByMoreThanASmallReadInEachRoundTrip(boolean lasting) {
        backUpWithin(40, lasting, (cluster, far) -> cluster.network().lengthen(far, 120 * World.MILLI));
    }

    /** The line carries an eighth of what the log grows by, and members would drop what the copy needs after 10 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutIsTakenOfALogThatNoCopyCanOvertake(boolean lasting) {
        backUpWithin(120, lasting, (cluster, far) -> cluster.network().bandwidth(List.of(far), 3_200_000));
    }

    /** Twelve depots write 36 MB a second, and the line carries 12. */
    @Test
    void aSingleBackupNeedsNoneOfWhatLogsGrowByMeanwhileNorADistrictThatIsAdded() {
        World world = new World(1);
        List<String> hosts = Shape.numberedHosts(12);
        Shape shape = new Shape(3, 3, 1, hosts, 1, World.MILLI, 4 << 20, Tuning.DEFAULT, LogTuning.DEFAULT);
        SimCluster cluster =
                new SimCluster(world, shape, new Software(Map.of("Writer", _ -> new Writer(noise)), _ -> Map.of()));
        cluster.start();
        SimMachine far = cluster.addClientMachine();
        ClientNode client = cluster.connect(far, Duration.ofSeconds(30));
        hosts.forEach(host -> world.await(client.create("on-" + host, "Writer", host, "start"), 30 * World.SECOND));
        cluster.network().bandwidth(List.of(far), 96_000_000);
        world.runFor(2 * World.SECOND);

        var cut = BackupJob.start(client, new MemoryStore(), BackupJob.Settings.once("ours"), BackupJob.Listener.NONE);
        world.runFor(World.SECOND);
        world.await(
                client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of("host-1"), 0)), 5 * World.SECOND);
        assertThat(cut).isNotDone();

        assertThat(world.await(cut, 5 * World.SECOND).parts())
                .hasSameSizeAs(cluster.founding().map().groups());
    }

    /** The entry takes 80 s, which is longer than the client's timeout and the backup's patience. */
    @Test
    void oneEntryMayTakeAsLongAsTheLineNeeds() {
        Rig rig = new Rig();
        rig.create("a", "host-1");
        rig.onDisksOf(rig.depotOf("host-1"), disk -> disk.snapshotEvery(Integer.MAX_VALUE));
        rig.on("write", (turn, _) -> hoard(turn));
        rig.send("a", "write");
        rig.awaitDiary("a", 1);
        SimMachine far = rig.cluster.addClientMachine();
        ClientNode client = rig.cluster.connect(far, Duration.ofSeconds(10));
        rig.network.bandwidth(List.of(far), 800_000);

        var cut = BackupJob.start(client, new MemoryStore(), BackupJob.Settings.once("ours"), BackupJob.Listener.NONE);

        assertThat(rig.world.await(cut, 120 * World.SECOND).bytes()).isGreaterThan(8_000_000);
    }

    /** Each member replaces its snapshot every 5 s, and the line needs over 20 s for one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutOutlastsSnapshotsThatCannotBePutOff(boolean lasting) {
        backUpWithin(200, lasting, (cluster, far) -> {
            cluster.servers().forEach(server -> server.folder().disks().values().forEach(MemoryStorage::keepNoLog));
            ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(30));
            cluster.world().await(client.create("hoard", "Hoard", "host-1", "start"), 30 * World.SECOND);
            cluster.network().bandwidth(List.of(far), 3_200_000);
        });
    }

    private void hoard(Turn turn) {
        Rig.numbered("page", 8).forEach(key -> turn.set(StateKey.bytes(key), noise.bytes(1_000_000)));
    }

    private void backUpWithin(int seconds, boolean lasting, BiConsumer<SimCluster, SimMachine> line) {
        World world = new World(1);
        Shape shape =
                new Shape(3, 3, 1, Shape.numberedHosts(2), 2, World.MILLI, 16 << 20, Tuning.DEFAULT, LogTuning.DEFAULT);
        SimCluster cluster = new SimCluster(
                world,
                shape,
                new Software(
                        Map.of("Writer", _ -> new Writer(noise), "Hoard", _ -> (turn, _) -> hoard(turn)),
                        _ -> Map.of()));
        cluster.start();
        SimMachine far = cluster.addClientMachine();
        ClientNode client = cluster.connect(far, Duration.ofSeconds(30));
        world.await(client.create("writer", "Writer", "host-1", "start"), 30 * World.SECOND);
        line.accept(cluster, far);
        world.runFor(3 * World.SECOND);

        CompletableFuture<Manifest> first = new CompletableFuture<>();
        var settings = new BackupJob.Settings(
                "ours",
                lasting ? Duration.ofHours(1) : null,
                false,
                null,
                BackupJob.Settings.DEFAULT_BYTES_PER_SECOND,
                Duration.ofMinutes(1),
                Duration.ZERO);
        var _ = BackupJob.start(client, new MemoryStore(), settings, new BackupJob.Listener() {
            @Override
            public void taken(Manifest manifest) {
                first.complete(manifest);
            }
        });
        Manifest cut = world.await(first, seconds * World.SECOND);
        assertThat(cut.parts()).hasSameSizeAs(cluster.founding().map().groups());
    }
}
