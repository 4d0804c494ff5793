package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large cluster keeps servers free to lead. {@code -Dservers=200} and {@code -Dminutes=60} give the long forms. */
final class HeadroomTest {
    private static final int SERVERS = Integer.getInteger("servers", 21);
    private static final int MINUTES = Integer.getInteger("minutes", 5);

    private static Fleet laidOutByDefault(int servers) {
        return new Fleet(servers, 0, 2 * servers, 0, Capacity.UNLIMITED);
    }

    private static Runnable starve(SimServer server, double share) {
        return Objects.requireNonNull(server.machine().process()).starve(share);
    }

    private static List<SimServer> aTenth(Fleet fleet) {
        List<SimServer> all = fleet.cluster.servers();
        return IntStream.range(0, all.size() / 10)
                .mapToObj(i -> all.get(10 * i))
                .toList();
    }

    private static List<Integer> ledBy(List<SimServer> servers) {
        return servers.stream()
                .flatMap(server -> server.members().values().stream())
                .filter(running -> running.member().leading())
                .map(running -> running.member().group())
                .toList();
    }

    /** The milder share is left to the planner, and leaders leave the other by themselves. */
    @ParameterizedTest
    @ValueSource(doubles = {0.33, 0.7})
    void aTenthOfTheServersAreStarvedAndTheTailIsSoonAsItWas(double share) {
        Fleet fleet = laidOutByDefault(SERVERS);
        fleet.cluster.hosts().forEach(host -> fleet.cluster.network().lengthen(host.machine(), 3 * World.MILLI));
        Team all = fleet.team("all", 10 * SERVERS, fleet.hosts).rate(0, 1_000).rate(40, 0);
        fleet.start();
        fleet.runTo(10);
        List<SimServer> starved = aTenth(fleet);
        assertThat(ledBy(starved)).isNotEmpty();

        starved.forEach(server -> starve(server, share));
        fleet.runTo(41);

        double calm = fleet.traffic.perMille(999, all, 2, 10);
        double later = fleet.traffic.perMille(999, all, 30, 40);
        System.out.printf(
                "p99.9: %.1f ms calm, %.1f at first, %.1f after 20 s%n",
                calm, fleet.traffic.perMille(999, all, 10, 15), later);
        assertThat(ledBy(starved)).isEmpty();
        assertThat(later).isLessThan(1.25 * calm);
        assertThat(fleet.depotsLed().values()).containsOnly(1L);
    }

    @Test
    void steadyLoadOnUnevenMachinesMovesNothingAfterTheFirstMinutes() {
        Fleet fleet = laidOutByDefault(SERVERS);
        List<SimServer> servers = fleet.cluster.servers();
        for (int i = 0; i < SERVERS; i++) {
            starve(servers.get(i), i % 10 == 0 ? 0.4 : 0.02 + 0.02 * (i % 7));
            fleet.cluster.network().lengthen(servers.get(i).machine(), i % 5 * World.MILLI / 2);
        }
        fleet.team("all", 4 * SERVERS, fleet.hosts).rate(0, 50).rate(60 * MINUTES, 0);
        fleet.start(10 * World.SECOND);
        fleet.runTo(200);
        long version = fleet.cluster.topology().map().version();
        long terms = fleet.terms();
        assertThat(ledBy(aTenth(fleet))).isEmpty();

        fleet.runTo(60 * MINUTES);

        assertThat(fleet.cluster.topology().map().version()).isEqualTo(version);
        assertThat(fleet.terms()).isEqualTo(terms);
    }

    @Test
    void aPlannedHandoverAddsUnderATenthOfASecondToAnyMessage() {
        Fleet fleet = laidOutByDefault(21);
        Team all = fleet.team("all", 210, fleet.hosts).rate(0, 1_000).rate(25, 0);
        fleet.start();
        fleet.runTo(8);
        List<SimServer> slow = aTenth(fleet);
        slow.forEach(server -> fleet.cluster.network().lengthen(server.machine(), 4 * World.MILLI));
        fleet.runTo(26);

        assertThat(ledBy(slow)).isEmpty();
        assertThat(fleet.traffic.worst(all, 8, 25)).isLessThan(100);
    }

    /** Of each region's eight servers four lead, so the other two regions have twice the heirs that one needs. */
    @Test
    void aLostRegionsDepotsFindIdleHeirsWhileTheRosterIsDown() {
        Fleet fleet = new Fleet(24, 4, 24, 2, Capacity.UNLIMITED);
        fleet.team("all", 240, fleet.hosts).rate(0, 2_000).rate(20, 0);
        fleet.start();
        fleet.runTo(8);
        fleet.members(ClusterMap.ROSTER).forEach(member -> member.thread().stall(60 * World.SECOND));
        fleet.cluster.servers().stream()
                .filter(server -> server.machine().region().equals("region-1"))
                .forEach(server -> server.machine().kill());
        fleet.runTo(14);

        assertThat(fleet.depotsLed().values()).hasSize(12).containsOnly(1L);
    }

    @Test
    void aClusterInWhichEveryServerLeadsMakesRoomWhileItRuns() {
        Fleet fleet = new Fleet(18, 3, 72, 4, Capacity.UNLIMITED);
        Team all = fleet.team("all", 72, fleet.hosts).rate(0, 50).rate(200, 0);
        fleet.start();
        assertThat(fleet.depotsLed()).hasSize(18);

        fleet.runTo(202);

        Topology topology = fleet.cluster.topology();
        assertThat(fleet.depotsLed().values()).hasSize(15).containsOnly(1L);
        assertThat(topology.depots()).allMatch(depot -> topology.district(depot).size() <= 5);
        assertThat(topology.map().hosts()).allMatch(host -> host.region().equals(topology.regionOf(host.depot())));
        assertThat(fleet.traffic.worst(all, 0, 200)).isLessThan(500);
        assertThat(fleet.traffic.drained(fleet.agents())).isTrue();
    }
}
