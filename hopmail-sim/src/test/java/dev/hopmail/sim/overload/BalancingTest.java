package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three districts of six hosts, each in a region of its own. */
class BalancingTest {
    private final Fleet fleet = new Fleet(3, 18, 6, Fleet.CAPACITY.slower(2));
    private final ClientNode client = fleet.cluster.connect(fleet.cluster.addClientMachine(), Duration.ofMinutes(1));
    private final List<String> crowded = fleet.hosts.subList(0, 5);

    private Answer ask(Request request) {
        return fleet.world.await(client.call(ClusterMap.ROSTER, request), 60 * World.SECOND);
    }

    private List<AuditEntry> audited(String action) {
        return ((ServerAnswer.Audit) ask(new ServerRequest.GetAudit()))
                .entries().stream()
                        .filter(entry -> entry.action().equals(action))
                        .toList();
    }

    private List<Integer> districtSizes() {
        Topology topology = fleet.cluster.topology();
        return topology.depots().stream()
                .map(depot -> topology.district(depot).size())
                .toList();
    }

    private void addAServerToEachRegion() {
        fleet.cluster.servers().forEach(fleet.cluster.administrator()::addBeside);
    }

    @Test
    void aCrowdThatOutgrowsItsLeaderIsSpreadOnceAndItsHostsGoBackLongAfterwards() {
        Team crowd = fleet.team("crowd", 200, crowded).rate(2, 2_400).rate(30, 0);
        Team neighbours = fleet.team("near", 20, List.of("host-6")).rate(0, 40).rate(30, 0);
        fleet.start();
        fleet.runTo(35);

        assertThat(fleet.traffic.p99(crowd, 17, 30)).isLessThan(200);
        assertThat(fleet.traffic.p99(neighbours, 17, 30)).isLessThan(200);
        assertThat(fleet.traffic.drained(fleet.agents())).isTrue();
        assertThat(audited("move hosts"))
                .hasSizeBetween(1, 2)
                .allMatch(entry -> entry.detail().endsWith("% busy"));

        fleet.runTo(590);
        assertThat(districtSizes().getFirst()).isLessThan(6);
        fleet.runTo(640);
        assertThat(fleet.cluster.topology().map().hosts())
                .isEqualTo(fleet.cluster.founding().map().hosts());
    }

    @Test
    void withBalancingOffTheCrowdWaitsAndAnAddedServerGetsNoDepot() {
        ask(new RosterRequest.SetBalancing(false));
        Team crowd = fleet.team("crowd", 200, crowded).rate(2, 2_400).rate(20, 0);
        fleet.start();
        fleet.runTo(45);
        addAServerToEachRegion();
        fleet.runTo(80);

        assertThat(fleet.traffic.p99(crowd, 17, 20)).isGreaterThan(2_000);
        assertThat(audited("share taken")).hasSize(3);
        assertThat(districtSizes()).containsExactly(6, 6, 6);
    }

    /** Its agents would then stall, or be lost, with a region that they are not in. */
    @Test
    void noHostIsShedToAnotherRegionsNearQuorum() {
        Fleet near = new Fleet(6, 18, 6, Fleet.CAPACITY.slower(2));
        near.cluster.administrator().setNear(true);
        near.world.runUntil(near.cluster.administrator()::idle, 60 * World.SECOND);
        Team crowd = near.team("crowd", 200, crowded).rate(0, 2_400).rate(10, 0);
        near.start();
        near.runTo(10);

        Topology topology = near.cluster.topology();
        assertThat(topology.map().quorums().near()).hasSize(3);
        assertThat(topology.map().hosts()).allMatch(host -> host.region().equals(topology.regionOf(host.depot())));
        // The depot was overloaded, so hosts would otherwise have been shed.
        assertThat(near.traffic.p99(crowd, 5, 10)).isGreaterThan(2_000);
    }

    @Test
    void aServerThatHasJustStartedShedsNothingUntilItIsWarm() {
        fleet.team("crowd", 200, crowded).rate(2, 2_400).rate(20, 0);
        fleet.cluster.servers().forEach(server -> server.machine().warmingUp(true));
        fleet.start();
        fleet.runTo(12);
        assertThat(audited("move hosts")).isEmpty();

        fleet.cluster.servers().forEach(server -> server.machine().warmingUp(false));
        fleet.runTo(20);
        assertThat(audited("move hosts")).isNotEmpty();
    }

    @Test
    void noHostMovesWhileEveryLeaderIsOverloadedOrAsTheyRecover() {
        fleet.team("all", 360, fleet.hosts).rate(0, 5_000).rate(12, 0);
        fleet.start();
        fleet.runTo(60);

        assertThat(fleet.traffic.goodput(6, 12)).isLessThan(4_000);
        assertThat(fleet.traffic.drained(fleet.agents())).isTrue();
        assertThat(audited("move hosts")).isEmpty();
    }

    @Test
    void aHostThatWouldOverloadAnyLeaderIsNotPassedRound() {
        fleet.team("crowd", 200, List.of("host-1")).rate(0, 2_400).rate(15, 0);
        fleet.team("all", 90, fleet.hosts).rate(0, 90).rate(15, 0);
        fleet.start();
        fleet.runTo(20);

        assertThat(fleet.traffic.goodput(5, 15)).isLessThan(2_160);
        assertThat(audited("move hosts")).isEmpty();
    }

    @Test
    void addedServersEachLeadADepotWithHalfOfTheirRegionsHosts() {
        Team all = fleet.team("all", 360, fleet.hosts).rate(0, 600).rate(30, 0);
        fleet.start();
        addAServerToEachRegion();
        fleet.runTo(35);

        Topology topology = fleet.cluster.topology();
        assertThat(districtSizes()).containsExactly(3, 3, 3, 3, 3, 3);
        assertThat(topology.depots().stream()
                        .map(depot -> fleet.cluster.leadingServer(depot).orElseThrow()))
                .doesNotHaveDuplicates();
        assertThat(topology.map().hosts()).allMatch(host -> host.region().equals(topology.regionOf(host.depot())));
        assertThat(audited("share taken")).hasSize(3);
        assertThat(fleet.traffic.p99(all, 0, 30)).isLessThan(500);
        assertThat(fleet.traffic.drained(fleet.agents())).isTrue();
    }

    @Test
    void aMoveToAServerThatHostsCannotReachIsCalledOffAndNotTriedAgainSoon() {
        Team all = fleet.team("all", 90, fleet.hosts).rate(0, 200).rate(90, 0);
        fleet.start();
        fleet.cluster
                .network()
                .tap((from, to, _, _) ->
                        !(fleet.hosts.contains(from.name()) && to.name().equals("server-4")));
        // Or a member that does hear them would take the lead.
        fleet.cluster.network().tap((_, _, frame, _) -> !(frame instanceof GroupFrame.Hearing));
        fleet.cluster.administrator().addBeside(fleet.cluster.servers().getFirst());
        fleet.runTo(95);

        List<String> reasons =
                audited("move hosts").stream().map(AuditEntry::detail).toList();
        assertThat(reasons.getFirst()).contains("takes its share");
        assertThat(reasons.subList(1, reasons.size())).isNotEmpty().allMatch(why -> why.contains("no link"));
        assertThat(fleet.cluster.topology().map().hosts())
                .isEqualTo(fleet.cluster.founding().map().hosts());
        assertThat(fleet.traffic.p99(all, 0, 90)).isLessThan(100);
    }
}
