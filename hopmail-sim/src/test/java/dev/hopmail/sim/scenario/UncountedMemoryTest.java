package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.RosterRequest;
import java.util.List;

/** What takes a server's heap, and no budget counts. */
class UncountedMemoryTest {
    private final Rig rig = new Rig();

    private long rostersCount() {
        return rig.leaderOf(ClusterMap.ROSTER)
                .members()
                .get(ClusterMap.ROSTER)
                .service()
                .footprint();
    }

    @KnownIssue
    void theRosterCountsItsMap() {
        long before = rostersCount();
        List<ClusterMap.Host> hosts = Rig.numbered("added-", 200).stream()
                .map(name -> new ClusterMap.Host(name, "region-0", name, 0, false))
                .toList();
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(hosts, true)));

        long after = rostersCount();
        ExpectedFailure.rightBehaviour(() -> assertThat(after).isGreaterThan(before));
    }
}
