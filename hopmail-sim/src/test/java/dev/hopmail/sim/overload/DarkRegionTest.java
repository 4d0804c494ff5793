package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.group.Member;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Agents do not go where they would stand still until a rescue, and hops elsewhere lose nothing by that. */
final class DarkRegionTest {
    private static final int CUT = 2;

    private final Fleet fleet = new Fleet(9, 3, 18, 3, Capacity.UNLIMITED);
    private final Team roamers = fleet.team("roam", 360, fleet.hosts);
    private final DarkRegion region = new DarkRegion(fleet, roamers);

    private void start(int messagesASecond, int end) {
        roamers.rate(0, messagesASecond).rate(end, 0).hopNanos = 3 * World.SECOND;
        fleet.start(World.SECOND);
        fleet.runTo(CUT);
    }

    private long millisToLastHopIn() {
        return region.hoppedIn.values().stream().max(Long::compare).orElse(0L) / World.MILLI;
    }

    @Test
    void hopsIntoARegionStopSoonAfterItIsCutOff() {
        start(1_000, 7);
        region.cut();
        new FlowChecks(fleet).drainsBy(10);
        assertThat(millisToLastHopIn()).isLessThan(350);
        assertThat(fleet.count(Counter.HOPS_HELD)).isGreaterThan(30);
    }

    @Test
    void theyStopTooIfOnlyItsHostsAreCutOff() {
        start(1_000, 6);
        region.cut(machine -> fleet.hosts.contains(machine.name()));
        new FlowChecks(fleet).drainsBy(9);
        assertThat(millisToLastHopIn()).isLessThan(900);
    }

    @Test
    void anAgentRunsOnWhileItsHopWaits() {
        start(1_000, 6);
        region.cut();
        fleet.runTo(8);
        assertThat(fleet.traffic
                        .dueBetween(CUT, 6)
                        .filter(region::amongBystanders)
                        .filter(message -> message.millis() > 500))
                .allMatch(message -> hoppedInAtOnce(message.sender()) || hoppedInAtOnce(message.receiver()));
    }

    private boolean hoppedInAtOnce(String agent) {
        return region.hoppedIn.getOrDefault(agent, Long.MAX_VALUE) < 350 * World.MILLI;
    }

    /** One is rescuing while the other has yet to declare its hosts down. */
    @Test
    void nobodyIsRescuedOntoASilentHost() {
        fleet.start(World.SECOND);
        fleet.runTo(CUT);
        List<String> first = fleet.hosts.subList(3, 6);
        List<String> second = fleet.hosts.subList(12, 15);
        first.forEach(host -> fleet.cluster.host(host).machine().cutPower());
        fleet.runTo(CUT + 1);
        second.forEach(host -> fleet.cluster.host(host).machine().cutPower());
        fleet.runTo(CUT + 6);
        assertThat(fleet.count(Counter.AGENTS_RECOVERED)).isEqualTo(roamers.size / 3);
    }

    @Test
    void aHandoverDoesNotPutTheRescueOff() {
        fleet.start(World.SECOND);
        fleet.runTo(CUT);
        List<String> district = fleet.hosts.subList(3, 6);
        int depot = fleet.depotOf(district.getFirst());
        district.forEach(host -> fleet.cluster.host(host).machine().cutPower());
        fleet.world.runFor(1_300 * World.MILLI);
        Member<?> leader = fleet.cluster.leader(depot).orElseThrow().member();
        leader.env()
                .execute(() -> leader.handOverTo(
                        fleet.cluster.topology().members(depot).getLast()));
        fleet.world.runFor(1_200 * World.MILLI);
        assertThat(leader.leading()).isFalse();
        assertThat(fleet.count(Counter.AGENTS_RECOVERED)).isEqualTo(roamers.size / 6);
    }

    @Test
    void aWrongGuessCostsOnlyTheWait() {
        start(1_000, 4);
        fleet.world.after(400 * World.MILLI, region.cut());
        new FlowChecks(fleet).drainsBy(5);
        assertThat(fleet.count(Counter.HOSTS_FAILED)).isZero();
        assertThat(fleet.count(Counter.HOPS_HELD)).isPositive();
        assertThat(fleet.count(Counter.HOPS_FAILED)).isZero();
        assertThat(region.hoppedIn.values()).anyMatch(nanos -> nanos / World.MILLI > 400 && nanos / World.MILLI < 500);
    }

    @Test
    void noHopWaitsOnBusyLinesWhoseRoundTripsReachATenthOfASecond() {
        noHopWaits(1_000);
    }

    @Test
    void norOnIdleOnes() {
        noHopWaits(0);
    }

    private void noHopWaits(int messagesASecond) {
        fleet.cluster.network().weather(new Network.Weather(0, 0, 0.05, 100 * World.MILLI));
        start(messagesASecond, 6);
        fleet.runTo(6);
        assertThat(fleet.count(Counter.HOPS_BETWEEN_DEPOTS)).isGreaterThan(400);
        assertThat(fleet.count(Counter.HOPS_HELD)).isZero();
    }

    /** The traffic of worst-week.toml, with districts a tenth as large on processors a tenth as fast. It prints the journal's figures. */
    @Test
    @EnabledIfSystemProperty(named = "dark.depots", matches = "\\d+")
    void atScale() {
        int depots = Integer.getInteger("dark.depots");
        int end = CUT + 14;
        Fleet large = new Fleet(depots * 3 / 2, depots / 3, depots * 8, 8, new Capacity(50 * World.MICRO, 50));
        Team crews = large.team("crew", 286 * depots, large.hosts)
                .rate(0, 540 * depots)
                .rate(end, 0);
        Team assets = large.team("asset", 1_143 * depots, large.hosts)
                .rate(0, 107 * depots)
                .rate(end, 0);
        Team probers = large.team("probe", 29 * depots, large.hosts)
                .rate(0, 86 * depots)
                .rate(end, 0);
        crews.hopNanos = 30 * World.SECOND;
        crews.hopsAnyTime = true;
        crews.stateBytes = 4_096;
        assets.stateBytes = 600;
        assets.receivers = crews;
        probers.receivers = assets;
        DarkRegion dark = new DarkRegion(large, crews, assets, probers);
        large.start(8 * World.SECOND);
        large.runTo(CUT + 2);
        dark.cut();
        large.runTo(end + 1);

        List<TrafficLog.Applied> bystanders = large.traffic
                .dueBetween(CUT + 2, end)
                .filter(dark::amongBystanders)
                .toList();
        System.out.printf(
                "%d hopped in, %d rescues, longest wait %.0f ms; bystanders: p99 %.0f, p99.9 %.0f, %d of %d over 1 s%n",
                dark.hoppedIn.size(),
                large.count(Counter.AGENTS_RECOVERED),
                TrafficLog.perMille(1_000, large.traffic.dueBetween(CUT + 2, end)),
                TrafficLog.perMille(990, bystanders.stream()),
                TrafficLog.perMille(999, bystanders.stream()),
                bystanders.stream().filter(message -> message.millis() > 1_000).count(),
                bystanders.size());
        assertThat(large.traffic.underWay()).isZero();
    }
}
