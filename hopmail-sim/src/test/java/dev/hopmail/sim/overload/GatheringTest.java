package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Mail waits to share packets only under load and within the budget, and nothing else waits with it. */
final class GatheringTest {
    private static final int DEPOTS = 12;
    private static final int HOSTS_EACH = 10;
    /** For a depot. A host of a real fleet has as much. */
    private static final int BUSY = 80 * HOSTS_EACH;

    private static final int FREE_PACKETS = 200;

    private static final class Run {
        final Fleet fleet;
        final Team all;

        Run(int budgetMillis, int rateEach) {
            fleet = new Fleet(
                    DEPOTS,
                    2,
                    DEPOTS * HOSTS_EACH,
                    HOSTS_EACH,
                    Capacity.UNLIMITED,
                    SimServer.AMPLE_MEMORY,
                    Tuning.DEFAULT.withGathering(budgetMillis, FREE_PACKETS));
            all = fleet.team("all", 4 * DEPOTS * HOSTS_EACH, fleet.hosts);
            all.rate(0, DEPOTS * rateEach).rate(5, 0);
            fleet.start();
            fleet.runTo(2);
        }

        double packetsForEachMessage() {
            long packets = fleet.cluster.network().packets();
            long applied = fleet.traffic.applied();
            fleet.runTo(5);
            return (double) (fleet.cluster.network().packets() - packets) / (fleet.traffic.applied() - applied);
        }

        double p99() {
            new FlowChecks(fleet).drainsBy(8).nothingFails();
            return fleet.traffic.p99(all, 2, 5);
        }
    }

    @Test
    void aBusyFleetSendsHalfThePacketsWithinItsBudget() {
        Run plain = new Run(0, BUSY);
        Run gathering = new Run(80, BUSY);

        assertThat(gathering.packetsForEachMessage()).isLessThan(0.5 * plain.packetsForEachMessage());
        assertThat(gathering.p99()).isLessThan(plain.p99() + 80);
    }

    @Test
    void aLightLoadDoesNotWait() {
        assertThat(new Run(80, FREE_PACKETS / 4).p99()).isEqualTo(new Run(0, FREE_PACKETS / 4).p99());
    }

    @Test
    void callsAndHopsDoNotWait() {
        assertThat(slowestMoveMillis(new Run(250, BUSY))).isLessThan(slowestMoveMillis(new Run(0, BUSY)) + 40);
    }

    private static long slowestMoveMillis(Run run) {
        Fleet fleet = run.fleet;
        ClientNode client = fleet.cluster.connect(fleet.cluster.addClientMachine(), Duration.ofMinutes(1));
        fleet.world.await(client.status(), World.SECOND);
        long slowest = 0;
        for (int i = 0; i < 10; i++) {
            long start = fleet.now();
            fleet.world.await(client.move(run.all.agent(i), fleet.hosts.get(fleet.hosts.size() - 1 - i)), World.SECOND);
            slowest = Math.max(slowest, fleet.now() - start);
        }
        return slowest / World.MILLI;
    }
}
