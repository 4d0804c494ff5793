package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnformedGroupTest {
    private final Rig rig = new Rig();

    @Test
    void aGroupThatHasNeverFormedIsNotMoved() {
        SimServer last = rig.cluster.servers().getLast();
        String spare = rig.cluster.administrator().addSpare(last.machine()).name();
        rig.until(rig.cluster.administrator()::idle);
        Runnable mend = rig.drop(frame -> frame instanceof LogFrame.Poll);
        ClusterMap.Host host = new ClusterMap.Host("host-7", last.machine().region(), "host-7", 0, false);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(host), true)));
        rig.runSeconds(1);
        int depot = last.map().groups().getLast().id();
        String founder = last.map().groups().getLast().members().stream()
                .filter(member -> !member.equals(spare))
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() ->
                        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(founder, ""))))
                .hasMessageContaining("no running server has the log of depot " + depot);

        mend.run();
        rig.leaderOf(depot);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(founder, "")));
    }
}
