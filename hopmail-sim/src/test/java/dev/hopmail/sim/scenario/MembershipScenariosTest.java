package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.RosterFrame;
import dev.hopmail.core.roster.RosterRequest;
import dev.hopmail.sim.world.SimMachine;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Servers come and go while the cluster runs. */
class MembershipScenariosTest {
    private final Rig rig = new Rig();

    @Test
    void aClientInUseHearsOfARevocationThatOneServerHasMissed() {
        rig.create("a", "host-1");
        List<ClientNode> clients = List.of(rig.client, rig.newClient(), rig.newClient(), rig.newClient());
        clients.forEach(client -> rig.await(client.locate("a")));
        SimMachine deaf = rig.cluster.servers().getLast().machine();
        rig.network.tap((_, to, frame, _) -> !(to.equals(deaf) && frame instanceof RosterFrame.Pulse));
        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.Revoke("server:stolen")));
        Set<ClientNode> told = new HashSet<>();
        clients.forEach(client -> client.onMap(map -> {
            if (map.revokedServers().contains("stolen")) {
                told.add(client);
            }
        }));

        for (int minute = 0; minute < 2; minute++) {
            rig.runSeconds(61);
            clients.forEach(client -> rig.await(client.locate("a")));
        }
        rig.runSeconds(1);

        assertThat(told).hasSameSizeAs(clients);
    }
}
