package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The planner never makes such a group by itself, but an edited cluster file or a named heir can. */
class PlacementRuleTest {
    @Test
    void aGroupWithTwoMembersInOneOfThreeRegionsIsRefused() {
        Shape shape = new Shape(4, 3, 1, Shape.numberedHosts(1), 1, World.MILLI, 1, Tuning.DEFAULT, LogTuning.DEFAULT);
        ClusterMap map = new SimCluster(new World(1), shape, new Software(Map.of(), _ -> Map.of()))
                .founding()
                .map();
        var lopsided = new ClusterMap.Group(9, ClusterMap.Kind.DEPOT, List.of("server-1", "server-2", "server-4"));

        assertThatThrownBy(() -> Placement.check(map, List.of(lopsided))).hasMessageContaining("in region region-0");
        var spread = new ClusterMap.Group(9, ClusterMap.Kind.DEPOT, List.of("server-1", "server-2", "server-3"));
        assertThatThrownBy(() -> Placement.check(map, List.of(lopsided), List.of(spread), Set.of()))
                .hasMessageContaining("in region region-0");
    }

    @Test
    void aGroupFromBeforeThereWereThreeRegionsCanStillBeRepaired() {
        List<String> regions = List.of("north", "north", "north", "north", "south", "west");
        List<ClusterMap.Server> servers = IntStream.range(0, regions.size())
                .mapToObj(i -> new ClusterMap.Server("s" + i, "10.0.0." + i + ":7400", regions.get(i), "m" + i))
                .toList();
        var before = new ClusterMap.Group(9, ClusterMap.Kind.DEPOT, List.of("s0", "s1", "s2"));
        ClusterMap map = new ClusterMap("grid", 1, servers, List.of(before), List.of(), List.of(), 0);

        for (String heir : List.of("s3", "s4", "s5")) {
            var repaired = new ClusterMap.Group(9, ClusterMap.Kind.DEPOT, List.of("s0", "s1", heir));
            assertThatNoException()
                    .isThrownBy(() -> Placement.check(map, List.of(repaired), List.of(before), Set.of()));
            assertThatThrownBy(() -> Placement.check(map, List.of(repaired))).hasMessageContaining("in region north");
        }
    }
}
