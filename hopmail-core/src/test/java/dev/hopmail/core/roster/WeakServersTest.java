package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The roster's choices among 200 servers in five regions, of which 140 lead a depot. */
class WeakServersTest {
    private final Topology plan = new Topology(Planner.across(
            "grid",
            IntStream.range(0, 205)
                    .mapToObj(
                            i -> new Machine("m" + i, "m" + i, "region-" + i % 5, i < 200 ? 0 : 4_000, i < 200 ? 1 : 0))
                    .toList(),
            7400,
            Layout.DEFAULT,
            List.of("BuiltIn")));
    private final LoneLeader leader = new LoneLeader(plan.map());

    private static List<String> leadersOfDepots(Topology topology) {
        return topology.depots().stream()
                .map(depot -> topology.members(depot).getFirst())
                .toList();
    }

    private List<String> regionsOf(List<String> servers) {
        return servers.stream().map(server -> plan.server(server).region()).toList();
    }

    private void finishMoves() {
        ClusterMap map = leader.map();
        leader.beat("server-0", map.groups().stream().map(Group::id).toList(), map.version());
    }

    @Test
    void depotsInWhichTheirOwnServersAreBehindGoToDifferentNeighbours() {
        leader.pass(4);
        List<Integer> depots =
                IntStream.range(0, 14).mapToObj(i -> plan.depots().get(9 * i)).toList();
        List<String> weak =
                depots.stream().map(depot -> plan.members(depot).getFirst()).toList();
        for (int round = 0; round < 6; round++) {
            Topology now = new Topology(leader.map());
            depots.stream()
                    .filter(depot ->
                            now.members(depot).contains(plan.members(depot).getFirst()))
                    .forEach(depot -> leader.lags(plan.members(depot).getFirst(), depot));
            leader.pass(7);
            finishMoves();
        }

        List<String> leaders = leadersOfDepots(new Topology(leader.map()));
        assertThat(leader.map().groups()).allMatch(group -> Collections.disjoint(group.members(), weak));
        assertThat(regionsOf(leaders)).isEqualTo(regionsOf(leadersOfDepots(plan)));
        assertThat(leaders).allMatch(server -> Collections.frequency(leaders, server) == 1);
    }

    @Test
    void anHeirThatProvesWeakIsReplacedBeforeItsMoveEnds() {
        leader.pass(4);
        int depot = plan.depots().getFirst();
        String weak = plan.members(depot).getFirst();
        leader.lags(weak, depot);
        leader.pass(7);
        String heir = new Topology(leader.map()).members(depot).getFirst();
        leader.lags(heir, plan.depotsOn(heir).getFirst());
        leader.pass(2);

        assertThat(new Topology(leader.map()).members(depot)).doesNotContain(weak, heir);
    }

    @Test
    void aWeakMemberStillMovesAfterALongMoveOfAnother() {
        leader.pass(4);
        int depot = plan.depots().getFirst();
        List<String> weak = plan.members(depot).subList(0, 2);
        for (String server : weak.reversed()) {
            leader.lags(server, depot);
            leader.pass(7);
        }
        leader.pass(90);
        finishMoves();
        leader.pass(2);

        assertThat(new Topology(leader.map()).members(depot)).doesNotContainAnyElementsOf(weak);
    }
}
