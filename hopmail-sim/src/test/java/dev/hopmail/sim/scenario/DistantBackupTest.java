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
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

final class DistantBackupTest {
    /** Adds 3 MB a second to its depot's log. */
    private static final class Writer implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            write(turn);
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            write(turn);
        }

        private static void write(Turn turn) {
            turn.set(StateKey.bytes("page"), Noise.bytes(60_000));
            turn.setTimer("again", turn.now().plusMillis(20), "");
        }
    }

    /** Small reads would copy 2 MB a second. */
    @Test
    void aCopyOvertakesALogThatGrowsByMoreThanASmallReadInEachRoundTrip() {
        backUpWithin(40, (network, far) -> network.lengthen(far, 120 * World.MILLI));
    }

    /** The line carries an eighth of what the log grows by, and members would drop what the copy needs after 10 s. */
    @Test
    void aCutIsTakenOfALogThatNoCopyCanOvertake() {
        backUpWithin(120, (network, far) -> network.bandwidth(List.of(far), 3_200_000));
    }

    private static void backUpWithin(int seconds, BiConsumer<Network, SimMachine> line) {
        World world = new World(1);
        Shape shape =
                new Shape(3, 3, 1, Shape.numberedHosts(2), 2, World.MILLI, 16 << 20, Tuning.DEFAULT, LogTuning.DEFAULT);
        SimCluster cluster =
                new SimCluster(world, shape, new Software(Map.of("Writer", _ -> new Writer()), _ -> Map.of()));
        cluster.start();
        SimMachine far = cluster.addClientMachine();
        ClientNode client = cluster.connect(far, Duration.ofSeconds(30));
        world.await(client.create("writer", "Writer", "host-1", "start"), 30 * World.SECOND);
        line.accept(cluster.network(), far);
        world.runFor(3 * World.SECOND);

        Manifest cut = world.await(
                BackupJob.start(client, new MemoryStore(), BackupJob.Settings.once("ours"), BackupJob.Listener.NONE),
                seconds * World.SECOND);
        assertThat(cut.parts()).hasSameSizeAs(cluster.founding().map().groups());
    }
}
