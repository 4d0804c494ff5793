package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.RosterFrame;
import dev.hopmail.core.roster.RosterRequest;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Servers come and go while the cluster runs. */
class MembershipScenariosTest {
    private final Rig rig = new Rig();

    @Test
    void addedServersTakeTheirSharesWhileMailFlows() {
        List<String> agents = List.of("host-1", "host-3", "host-5");
        agents.forEach(host -> rig.create(host, host));
        rig.cluster.servers().forEach(rig.cluster.administrator()::addBeside);

        List<String> mail = new ArrayList<>();
        AtomicLong longest = new AtomicLong();
        rig.until(() -> {
            mail.add("m" + mail.size());
            for (String agent : agents) {
                long began = rig.world.now();
                rig.await(rig.sender.ask(agent, mail.getLast()));
                longest.accumulateAndGet(rig.world.now() - began, Math::max);
            }
            return rig.await(rig.client.audit()).stream()
                            .filter(entry -> entry.action().equals("share taken"))
                            .count()
                    == 3;
        });

        assertThat(rig.cluster.servers())
                .hasSize(6)
                .allSatisfy(server -> assertThat(server.members()).hasSizeBetween(2, 3));
        agents.forEach(agent -> assertThat(rig.diary(agent)).isEqualTo(mail));
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
        assertThat(longest.get()).as("the longest wait for a reply").isLessThan(World.SECOND);
    }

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
