package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story applies a trigger, removes it, and holds the cluster to slowing down without collapsing. */
class OverloadTest {
    /** The highest rate that a {@link Fleet} sustains, with agents that write to any other. */
    private static final double PEAK = 5_800;

    private static final double USUAL = 0.3 * PEAK;
    private static final double NORMAL_P99_MILLIS = 50;

    private static Team everyone(Fleet fleet) {
        Team team = fleet.team("all", 600, fleet.hosts);
        team.hopNanos = 30 * World.SECOND;
        return team;
    }

    private static FlowChecks start(Fleet fleet) {
        fleet.start();
        return new FlowChecks(fleet);
    }

    /** Each burst leaves a backlog of nine seconds' work. */
    @ParameterizedTest
    @ValueSource(ints = {2, 4, 10})
    void manyTimesThePeakIsWorkedOffAtFullSpeed(int times) {
        Fleet fleet = new Fleet(3);
        int burstEnd = 1 + 9 / (times - 1);
        int caughtUp = burstEnd + 18;
        Team all = everyone(fleet).rate(0, USUAL).rate(1, times * PEAK).rate(burstEnd, USUAL);
        all.rate(caughtUp + 2, 0);

        start(fleet)
                .drainsBy(caughtUp + 3)
                .nothingFails()
                .repeatsAreBounded()
                .queuesAreBounded()
                .goodputIsAtLeast(0.9 * PEAK, 1, burstEnd)
                .goodputIsAtLeast(0.8 * PEAK, burstEnd, burstEnd + 7)
                .p99IsAtMost(NORMAL_P99_MILLIS, all, caughtUp, caughtUp + 2);
    }

    @Test
    void aHotReceiverStaysBusyAndNobodyElseNotices() {
        Fleet fleet = new Fleet(3);
        Team desk = fleet.team("desk", 1, List.of("host-1"));
        desk.workNanos = 2 * World.MILLI;
        fleet.cluster.host("host-1").allowBlocking(true);
        fleet.team("callers", 900, fleet.hosts).rate(2, 1_500).rate(26, 0).receivers = desk;
        Team others = fleet.team("others", 60, fleet.hosts).rate(0, 100).rate(50, 0);

        // 36,000 messages take the desk 72 seconds, and fill its mailbox after about 20.
        start(fleet)
                .drainsBy(82)
                .nothingFails()
                .repeatsAreBounded()
                .queuesAreBounded()
                .p99IsAtMost(NORMAL_P99_MILLIS, others, 20, 50);
    }

    /** One round of the flooders' timers takes over a second. */
    @Test
    void aPunctualTimerDoesNotWaitForItsHostsFlooders() {
        Fleet fleet = new Fleet(3);
        Team others = fleet.team("others", 300, fleet.hosts);
        fleet.team("loud", 400, List.of("host-1")).rate(0, 3 * PEAK).rate(3, 0).receivers = others;
        Team punctual =
                fleet.team("punctual", 20, List.of("host-1")).rate(0, 20).rate(10, 0);

        start(fleet).drainsBy(30).nothingFails().p99IsAtMost(500, punctual, 4, 10);
    }

    @Test
    void aDepotThatIsOutSlowsOnlyThoseWhoWriteToIt() {
        Fleet fleet = new Fleet(9);
        List<SimMachine> majority = majorityOfNoOtherGroup(fleet, fleet.depotOf("host-5"));
        Team all = fleet.team("all", 600, fleet.hosts).rate(0, USUAL).rate(32, 0);
        Team healthy = fleet.team("healthy", 40, fleet.hosts.subList(0, 4));
        healthy.rate(0, 100).rate(32, 0);
        FlowChecks checks = start(fleet);

        fleet.runTo(1);
        majority.forEach(SimMachine::kill);
        fleet.runTo(18);
        majority.forEach(fleet.cluster::restart);

        checks.drainsBy(33)
                .repeatsAreBounded()
                .queuesAreBounded()
                .p99IsAtMost(NORMAL_P99_MILLIS, healthy, 3, 17)
                .p99IsAtMost(NORMAL_P99_MILLIS, all, 30, 32);
    }

    private static List<SimMachine> majorityOfNoOtherGroup(Fleet fleet, int depot) {
        List<String> members = fleet.cluster.founding().members(depot);
        List<ClusterMap.Group> groups = fleet.cluster.founding().map().groups();
        List<String> pair = members.stream()
                .map(spared ->
                        members.stream().filter(other -> !other.equals(spared)).toList())
                .filter(two -> groups.stream()
                        .noneMatch(
                                group -> group.id() != depot && group.members().containsAll(two)))
                .findFirst()
                .orElseThrow();
        return fleet.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> pair.contains(machine.name()))
                .toList();
    }

    /** The lines carry about 1,500 messages a second. */
    @Test
    void nothingIsSentTwiceForWaitingAtANarrowLink() {
        Fleet fleet = new Fleet(3);
        Team all = everyone(fleet).rate(0, 400).rate(2, 4_000).rate(8, 400).rate(32, 0);
        FlowChecks checks = start(fleet);

        fleet.cluster
                .network()
                .bandwidth(
                        fleet.cluster.servers().stream().map(SimServer::machine).toList(), 4_000_000);

        checks.drainsBy(33)
                .nothingFails()
                .repeatsAreBounded()
                .queuesAreBounded()
                .goodputIsAtLeast(0.8 * 1_500, 3, 13)
                .p99IsAtMost(NORMAL_P99_MILLIS, all, 30, 32);
    }

    @Test
    void aSlowDepotAttractsNoAgents() {
        Fleet fleet = new Fleet(3);
        Team all = everyone(fleet).rate(0, USUAL).rate(32, 0);
        all.hopNanos = 4 * World.SECOND;
        int slow = fleet.depotOf("host-1");
        FlowChecks checks = start(fleet);

        fleet.runTo(1);
        fleet.members(slow).forEach(member -> member.thread().limit(Fleet.CAPACITY.slower(6)));
        fleet.runTo(16);
        long agents = fleet.cluster.leader(slow).orElseThrow().service().agents();
        fleet.members(slow).forEach(member -> member.thread().limit(Fleet.CAPACITY));

        checks.drainsBy(36).nothingFails().repeatsAreBounded().queuesAreBounded();
        checks.p99IsAtMost(NORMAL_P99_MILLIS, all, 30, 32);
        assertThat(agents).as("agents in the slow depot, of 600").isLessThan(300);
    }

    /** Holding these back would not leave them running elsewhere, as it does an agent that hops. */
    @Test
    void aDepotThatIsBehindStillTakesNewAndRescuedAgents() {
        Fleet fleet = new Fleet(3);
        everyone(fleet).rate(0, 3 * PEAK).rate(30, 0);
        fleet.start();
        fleet.runTo(4);

        fleet.create(fleet.team("new", 400, List.of("host-1")), 5 * World.SECOND);
        DepotStatus grown =
                fleet.cluster.leader(fleet.depotOf("host-1")).orElseThrow().depotStatus();
        assertThat(Objects.requireNonNull(grown).alerts())
                .as("new agents are no sign that it attracts hops")
                .filteredOn(alert -> alert.kind().equals("overloaded"))
                .singleElement()
                .matches(alert -> !alert.detail().contains("hops into it"));

        fleet.hosts
                .subList(0, 2)
                .forEach(host -> fleet.cluster.host(host).machine().kill());
        fleet.world.runFor(8 * World.SECOND);
        assertThat(fleet.cluster
                        .leader(fleet.depotOf("host-1"))
                        .orElseThrow()
                        .service()
                        .agents())
                .as("agents in the district that has no host")
                .isZero();
    }

    /** Every message goes round a ring through all three depots, so each depot waits for the next. */
    @Test
    void ringsOfAgentsKeepTurning() {
        Fleet fleet = new Fleet(3);
        Team ring = fleet.team("ring", 300, List.of("host-1", "host-3", "host-5"));
        ring.relays = 9;
        ring.rate(0, 5 * PEAK / 10).rate(3, 0);

        start(fleet)
                .drainsBy(20)
                .nothingFails()
                .repeatsAreBounded()
                .queuesAreBounded()
                .goodputIsAtLeast(0.8 * PEAK, 1, 10);
    }

    /** Until its code is compiled, every server is five times slower. */
    @Test
    void aColdStartAtTheFullRateDoesNotTipOver() {
        Fleet fleet = new Fleet(3);
        Team all = everyone(fleet).rate(0, 0.7 * PEAK).rate(22, 0);
        FlowChecks checks = start(fleet);

        fleet.members().forEach(member -> member.thread().limit(Fleet.CAPACITY.slower(5)));
        fleet.runTo(4);
        fleet.members().forEach(member -> member.thread().limit(Fleet.CAPACITY));

        checks.drainsBy(23)
                .nothingFails()
                .repeatsAreBounded()
                .queuesAreBounded()
                .goodputIsAtLeast(0.8 * PEAK, 5, 9)
                .p99IsAtMost(NORMAL_P99_MILLIS, all, 20, 22);
    }
}
