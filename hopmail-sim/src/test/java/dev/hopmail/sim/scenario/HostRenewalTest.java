package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who gets a certificate signed. A simulated issuer signs whatever reaches it. */
final class HostRenewalTest {
    private final Rig rig = new Rig();
    private final SimServer leader = rig.leaderOf(ClusterMap.ROSTER);
    private final SimServer other = rig.cluster.servers().stream()
            .filter(server -> server != leader)
            .findAny()
            .orElseThrow();

    private boolean renews(Identity.Role role, String name) {
        SimNode node = rig.cluster
                .addClientMachine()
                .boot(rig.network, new Identity(role, name))
                .newNode(Link.SUPERVISOR);
        SupervisorCaller caller = new SupervisorCaller(
                node,
                List.of(rig.cluster.founding().server(other.machine().name()).address()));
        node.run(caller);
        return rig.await(caller.call(new SupervisorRequest.Renew(new byte[] {1}), Duration.ofSeconds(10))
                .handle((answer, _) -> answer instanceof RosterAnswer.Renewed));
    }

    @Test
    void onlyAHostOfTheClusterDoesAndNotOverAndOver() {
        rig.runSeconds(2);

        assertThat(renews(Identity.Role.HOST, "host-1")).isTrue();
        assertThat(renews(Identity.Role.HOST, "host-1")).isFalse();
        assertThat(renews(Identity.Role.HOST, "join-1")).isFalse();
        assertThat(renews(Identity.Role.SEND, "host-2")).isFalse();
    }

    @Test
    void aRevokedHostDoesNotEvenAtAServerThatHasNotHeard() {
        rig.runSeconds(2);
        Runnable mend = rig.network.partition(
                List.of(other.machine()),
                rig.cluster.servers().stream()
                        .filter(server -> server != other)
                        .map(SimServer::machine)
                        .toList(),
                true);
        var _ = rig.client.call(
                ClusterMap.ROSTER,
                new RosterRequest.Revoke(ClusterMap.revocationOf(new Identity(Identity.Role.HOST, "host-1"))));
        rig.runSeconds(5);

        assertThat(renews(Identity.Role.HOST, "host-1")).isFalse();
        mend.run();
        rig.runSeconds(6);
        assertThat(renews(Identity.Role.HOST, "host-1")).isFalse();
        assertThat(renews(Identity.Role.HOST, "host-2")).isTrue();
    }
}
