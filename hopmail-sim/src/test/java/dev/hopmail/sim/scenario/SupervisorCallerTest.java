package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A caller does not wait on silent servers while another would answer. */
class SupervisorCallerTest {
    private final Rig rig = new Rig();

    /** A roster's leader that nobody new can reach gives up the lead, and drops a call meanwhile. */
    @ParameterizedTest
    @CsvSource({"true, 6", "false, 8"})
    void itGetsPastTwoServersThatLeaveItsHandshakeWaiting(boolean leaderAnswers, int seconds) {
        rig.runSeconds(2);
        List<ClusterMap.Server> servers = rig.cluster.founding().map().servers();
        SimServer leader = rig.leaderOf(ClusterMap.ROSTER);
        SimServer sound = rig.cluster.servers().stream()
                .filter(server -> server.equals(leader) == leaderAnswers)
                .findFirst()
                .orElseThrow();
        // As with real sockets, whose dial to a frozen process fails only after 10 s.
        rig.cluster.servers().stream()
                .filter(server -> !server.equals(sound))
                .forEach(server -> rig.network.slowHandshakes(server.machine(), 11 * World.SECOND));

        for (int caller = 0; caller < 8; caller++) {
            SimNode thread = new SimMachine(rig.world, "host-1", "region-0")
                    .boot(rig.network, new Identity(Identity.Role.HOST, "host-1"))
                    .newNode(Link.SUPERVISOR);
            SupervisorCaller asker = new SupervisorCaller(
                    thread, servers.stream().map(ClusterMap.Server::address).toList());
            thread.run(asker);
            long began = rig.world.now();

            rig.await(asker.call(new SupervisorRequest.Stopping(false), Duration.ofSeconds(10)));

            assertThat(rig.world.now() - began).isLessThan(seconds * World.SECOND);
        }
    }
}
