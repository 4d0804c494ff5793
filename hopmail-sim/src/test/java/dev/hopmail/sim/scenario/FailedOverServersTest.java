package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.fault.SiteLoss;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Just after a failover, the roster knows which servers of the surviving site run. */
class FailedOverServersTest {
    private final SiteRig sites = new SiteRig(6);
    private final Rig rig = sites.rig;

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 7, 10})
    void oneOfThreeSurvivorsCanBeRemoved(int outageSeconds) {
        rig.create("a", "host-5");
        sites.lose(SiteRig.WEST, SiteLoss.Kind.POWER_CUT);
        rig.runSeconds(outageSeconds);
        sites.failOverTo(SiteRig.EAST);
        String leaving = sites.machines(SiteRig.EAST).getFirst().name();

        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(leaving, "")));

        rig.until(() -> rig.cluster.topology().server(leaving) == null);
        assertThat(rig.cluster.topology().map().groups()).noneMatch(group -> group.runsOn(leaving));
    }
}
