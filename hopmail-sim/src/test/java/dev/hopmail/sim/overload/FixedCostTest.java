package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a large fleet's leaders do whatever their mail. */
final class FixedCostTest {
    private static final int DEPOTS = 24;
    private static final int HOMES = 4;
    private static final int DISTRICT_HOSTS = 8;

    private final Fleet fleet = new Fleet(DEPOTS, HOMES, DEPOTS * DISTRICT_HOSTS, DISTRICT_HOSTS, Capacity.UNLIMITED);

    /** By all leaders, from one second to another. */
    private long visitsASecond(int from, int to) {
        fleet.runTo(from);
        long before = fleet.count(Counter.TICK_VISITS);
        fleet.runTo(to);
        return (fleet.count(Counter.TICK_VISITS) - before) / (to - from);
    }

    @Test
    void ticksVisitOnlyTheGroupsThatAreDueAnAnnouncement() {
        fleet.team("all", 500, fleet.hosts).rate(0, 2_000).rate(3, 0);
        fleet.start();
        int pairs = (DEPOTS + HOMES) * (DEPOTS + HOMES);

        assertThat(visitsASecond(2, 3)).as("under mail").isLessThan(2L * pairs);
        assertThat(visitsASecond(5, 8)).as("once it has ended").isBetween(pairs / 2L, (long) pairs);
    }

    @Test
    void sweepsDoNotAskHomesAfterTheAgentsOfADepotThatIsAway() {
        Team senders = fleet.team("from", 20, List.of("host-1")).rate(0, 500).rate(2, 0);
        senders.receivers = fleet.team("to", 200, fleet.hosts.subList(DISTRICT_HOSTS, fleet.hosts.size()));
        fleet.start();
        fleet.runTo(3);
        List<SimMachine> machines = fleet.cluster.servers().stream()
                .filter(server -> server.members().containsKey(fleet.depotOf("host-1")))
                .map(SimServer::machine)
                .toList();
        machines.forEach(SimMachine::kill);
        fleet.runTo(10);
        long before = fleet.count(Counter.HOME_LOOKUPS);

        fleet.runTo(35);
        // Depots that lost their leaders with those servers have no hints.
        assertThat(fleet.count(Counter.HOME_LOOKUPS) - before).isLessThan(300);

        machines.forEach(fleet.cluster::restart);
        fleet.runTo(50);
        assertThat(fleet.count(Counter.LANES_FORGOTTEN)).isGreaterThan(500);
    }

    @Test
    void aHomesNewLeaderIsToldOfItsAgentsAtAPaceThatDoesNotGrowWithTheDepots() {
        int agents = fleet.team("all", 12_000, fleet.hosts).size;
        fleet.start(10 * World.SECOND);
        Map<Long, Integer> reportsByTick = new HashMap<>();
        fleet.cluster.network().tap((_, _, frame, _) -> {
            if (frame instanceof RouteFrame.Report) {
                reportsByTick.merge(fleet.now() / (10 * World.MILLI), 1, Integer::sum);
            }
            return true;
        });

        fleet.cluster
                .leadingServer(fleet.cluster.founding().homes().getFirst())
                .orElseThrow()
                .machine()
                .kill();
        fleet.runTo(3);

        assertThat(reportsByTick.values().stream().mapToInt(Integer::intValue).sum())
                .isGreaterThan(agents / HOMES * 9 / 10);
        assertThat(Collections.max(reportsByTick.values())).isLessThan(400);
    }
}
