package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.node.Observer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StayScenariosTest {
    private static final List<String> ITS_HOST = List.of("host-1");

    /** Its first turn commits just before the drain moves it, or just after, or while the move is being decided. */
    @Test
    void aDrainNeverMovesAnAgentWhoseStayHasCommitted() {
        Set<String> firstHosts = new HashSet<>();
        for (int millis = 0; millis < 80; millis += 2) {
            Substations grid = new Substations(1, 2);
            List<String> hosts = turnsOf(grid);
            grid.cluster.administrator().drain(ITS_HOST, true);
            grid.runSeconds(millis / 1000.0);
            grid.run(Turn::stay);
            grid.runSeconds(2);

            assertThat(grid.host()).isEqualTo("host-1");
            assertThat(grid.inspect().phase()).isEqualTo(AgentInfo.Phase.PARKED);
            if (hosts.getFirst().equals("host-1")) {
                assertThat(grid.inspect().location().incarnation())
                        .as("after %d ms", millis)
                        .isOne();
            }
            firstHosts.add(hosts.getFirst());
        }
        assertThat(firstHosts).containsExactlyInAnyOrder("host-1", "host-2");
    }

    @Test
    void aNewLeaderKeepsItParkedAndLetsItGoWhenTheDrainEnds() {
        Substations grid = new Substations(1, 2);
        grid.run(Turn::stay);
        grid.runSeconds(1);
        grid.cluster.administrator().drain(ITS_HOST, true);
        grid.runSeconds(1);
        List<String> hosts = turnsOf(grid);

        grid.run(_ -> {});
        grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine()
                .kill();
        grid.runSeconds(10);
        assertThat(hosts).isEmpty();
        assertThat(grid.inspect().phase()).isEqualTo(AgentInfo.Phase.PARKED);

        grid.cluster.administrator().drain(ITS_HOST, false);
        grid.runSeconds(5);
        assertThat(hosts).isEqualTo(ITS_HOST);
    }

    /** The host of each turn that commits from now on. */
    private static List<String> turnsOf(Substations grid) {
        List<String> hosts = new ArrayList<>();
        grid.cluster.observe(new Observer() {
            @Override
            public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
                hosts.add(host);
            }
        });
        return hosts;
    }
}
