package dev.hopmail.sim.scenario;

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
    }
}
