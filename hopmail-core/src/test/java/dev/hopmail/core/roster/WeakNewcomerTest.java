package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Weak members, where the planner's first choices come to nothing. */
class WeakNewcomerTest {
    private static LoneLeader clusterOf(List<Machine> machines, Layout layout) {
        LoneLeader leader = new LoneLeader(Planner.across("grid", machines, 7400, layout, List.of()));
        leader.pass(4);
        return leader;
    }

    /** That server stays behind in every group that it has, and each move ends within a second. */
    private static void lag(LoneLeader leader, String weak, int seconds) {
        for (int second = 0; second < seconds; second++) {
            ClusterMap map = leader.map();
            map.groups().stream().filter(group -> group.runsOn(weak)).forEach(group -> leader.lags(weak, group.id()));
            leader.beat("server-0", map.groups().stream().map(Group::id).toList(), map.version());
            leader.pass(1);
        }
    }

    @Test
    void anAddedServerThatStaysBehindIsNotGivenMembersAgainAndAgain() {
        LoneLeader leader = clusterOf(
                IntStream.range(0, 4)
                        .mapToObj(i -> new Machine("m" + i, "m" + i, "north", i < 3 ? 0 : 60, i < 3 ? 1 : 0))
                        .toList(),
                new Layout(5, 3, 0, 0, 0));
        int groups = leader.map().groups().size();
        leader.ask(new RosterRequest.AddServer(new Server("added", "added:7400", "north", "added"), true));
        leader.up("added");
        lag(leader, "added", 120);
        long version = leader.version();

        lag(leader, "added", 60);

        assertThat(leader.version()).isEqualTo(version);
        assertThat(leader.map().groups())
                .hasSizeLessThanOrEqualTo(groups + 1)
                .noneMatch(group -> group.runsOn("added"));
    }

    /** Any server here stays behind as a follower once it leads two depots. */
    @Test
    void aWeakServersDepotDoesNotBringDownOneNeighbourAfterAnother() {
        LoneLeader leader = clusterOf(
                IntStream.range(0, 15)
                        .mapToObj(
                                i -> new Machine("m" + i, "m" + i, "region-" + i % 3, i < 12 ? 0 : 40, i < 12 ? 1 : 0))
                        .toList(),
                new Layout(10, 3, 0, 0, 0));

        for (int second = 0; second < 120; second++) {
            ClusterMap map = leader.map();
            for (Group group : map.groups()) {
                group.members().stream()
                        .skip(1)
                        .filter(member -> member.equals("server-1") || depotsLedBy(member, map) > 1)
                        .forEach(member -> leader.lags(member, group.id()));
            }
            leader.beat("server-0", map.groups().stream().map(Group::id).toList(), map.version());
            leader.pass(1);
        }

        ClusterMap map = leader.map();
        assertThat(map.groups()).noneMatch(group -> group.runsOn("server-1"));
        assertThat(map.servers().stream().map(server -> depotsLedBy(server.name(), map)))
                .filteredOn(depots -> depots != 1)
                .containsExactlyInAnyOrder(0L, 2L);
    }

    private static long depotsLedBy(String server, ClusterMap map) {
        return map.groups().stream()
                .filter(group -> group.kind() == ClusterMap.Kind.DEPOT
                        && group.members().getFirst().equals(server))
                .count();
    }

    /** The depots have a member on a machine with hosts, so they may not share a server with the home. */
    @Test
    void oneUnsafeMoveDoesNotKeepOtherGroupsFromASpare() {
        LoneLeader leader = clusterOf(
                IntStream.range(0, 7)
                        .mapToObj(i -> new Machine("m" + i, "m" + i, "north", i == 0 ? 12 : 0, 1))
                        .toList(),
                new Layout(2, 3, 1, 3, 1));

        lag(leader, "server-1", 90);

        assertThat(leader.map().groups()).noneMatch(group -> group.runsOn("server-1"));
    }
}
