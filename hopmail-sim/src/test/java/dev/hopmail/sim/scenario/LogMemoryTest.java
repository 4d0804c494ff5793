package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server's log entries stay within one bound, however many of its depots are busy. */
class LogMemoryTest {
    private static final int DEPOTS = 16;
    private static final long BUDGET = 85 << 20;
    /** What steps that are too large for a member's share may lease. */
    private static final long LEASED_BYTES = 52 << 20;

    private static final int LOGGED_KIB = 8 << 10;

    private final Rig rig = new Rig(
            3, 3, DEPOTS, 1, Tuning.DEFAULT, cluster -> cluster.servers().forEach(server -> server.memory(BUDGET)));
    private long peak;

    private void sample() {
        for (SimServer server : rig.cluster.servers()) {
            long cached = server.members().values().stream()
                    .mapToLong(running -> running.member().cachedLogBytes())
                    .sum();
            peak = Math.max(peak, cached);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1030})
    void aServerThatCatchesUpOnASlowDiskAndThoseThatFeedIt(int turnKib) {
        Random noise = new Random(1);
        rig.on("write", (turn, _) -> {
            byte[] model = new byte[turnKib << 10];
            noise.nextBytes(model);
            turn.set(StateKey.bytes("model"), model);
        });
        List<String> writers = Rig.numbered("writer-", DEPOTS);
        for (int i = 0; i < DEPOTS; i++) {
            rig.create(writers.get(i), "host-" + (i + 1));
        }
        // Or it would be sent snapshots, and no entries.
        rig.cluster.topology().depots().forEach(depot -> rig.onDisksOf(depot, disk -> disk.snapshotEvery(1L << 30)));
        SimServer late = rig.cluster.servers().getLast();
        late.machine().kill();
        for (int kib = 0; kib < LOGGED_KIB; kib += turnKib) {
            writers.forEach(writer -> rig.await(rig.sender.ask(writer, "write")));
        }

        rig.cluster.restart(late.machine());
        // A member's start resets its disk's delay.
        while (late.members().isEmpty()) {
            rig.world.runFor(World.MILLI);
        }
        long began = rig.world.now();
        rig.cluster
                .topology()
                .depots()
                .forEach(depot -> rig.onDisksOf(depot, disk -> disk.syncDelay(200 * World.MILLI, 300 * World.MILLI)));
        rig.until(() -> {
            sample();
            return rig.cluster.topology().depots().stream().allMatch(depot -> caughtUp(late, depot));
        });

        assertThat(peak).isBetween(BUDGET / 8, MemoryBudget.logBytes(BUDGET) + LEASED_BYTES);
        assertThat(rig.world.now() - began)
                .as("the depots catch up side by side, where one entry for each sync would take over 30 s")
                .isLessThan(10 * World.SECOND);
    }

    private boolean caughtUp(SimServer server, int depot) {
        SimServer.Running running = server.members().get(depot);
        return running != null
                && running.member().logStatus().appendedBytes() >= (long) LOGGED_KIB << 10
                && running.member().logStatus().verified()
                && running.member().logStatus().behind().isEmpty();
    }
}
