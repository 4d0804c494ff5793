package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimSites;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.SiteLoss;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FleetFailoverTest {
    /** {@code -Dsites.servers=200} is the fleet's size. */
    @Test
    void aFailoverTakesNoLongerWithManyGroups() {
        int servers = Integer.getInteger("sites.servers", 16);
        World world = new World(1);
        Shape shape = new Shape(
                servers,
                4,
                servers / 5,
                Shape.numberedHosts(servers * 7 / 10),
                1,
                10 * World.MILLI,
                1 << 20,
                Tuning.DEFAULT,
                LogTuning.DEFAULT);
        SimCluster cluster = new SimCluster(world, shape.atTwoSites(servers), new Software(Map.of(), _ -> Map.of()));
        cluster.start();
        SimSites operator = new SimSites(cluster, SiteRig.EAST);
        new SiteLoss(cluster, SiteRig.WEST, SiteLoss.Kind.POWER_CUT, operator.machine());
        long began = world.now();

        operator.failOver(SiteRig.EAST, false, 30 * World.SECOND);

        long took = world.now() - began;
        System.out.println(cluster.founding().map().groups().size() + " groups took " + took / World.MILLI + " ms");
        assertThat(took).isLessThan(10 * World.SECOND);
        List<SimHost> left =
                cluster.hosts().stream().filter(host -> host.machine().up()).toList();
        world.runUntil(() -> left.stream().allMatch(SimHost::ready), 10 * World.SECOND - took);
        assertThat(left).isNotEmpty().allMatch(SimHost::ready);
    }
}
