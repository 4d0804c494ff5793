package dev.hopmail.sim.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every host dies, within half a second. */
class OutageTest {
    private static final int HOSTS = 48;

    private final Rig rig = new Rig(HOSTS, 16, Tuning.DEFAULT);
    private final List<String> hosts = Shape.numberedHosts(HOSTS);
    private final List<String> agents = Rig.numbered("a", 2 * HOSTS);

    @BeforeEach
    void killEveryHost() {
        for (int i = 0; i < agents.size(); i++) {
            rig.create(agents.get(i), hosts.get(i % HOSTS));
        }
        for (String host : hosts) {
            rig.machine(host).kill();
            rig.runSeconds(0.01);
        }
        rig.runSeconds(3);
    }

    @Test
    void neitherTheLastHostsToFailNorTheFirstToReturnAreGivenEveryAgent() {
        for (String host : hosts) {
            rig.cluster.restart(rig.machine(host));
            rig.runSeconds(0.15);
        }
        rig.runSeconds(3);

        assertThat(agents.stream().collect(groupingBy(rig::hostOf, counting())).values())
                .allMatch(count -> count <= 16);
    }

    @Test
    void agentsStopWaitingForHostsThatStayDownWhileAnotherKeepsRestarting() {
        rig.cluster.restart(rig.machine("host-1"));
        for (int i = 0; i < 10; i++) {
            rig.cluster.restart(rig.machine("host-2"));
            rig.runSeconds(0.7);
            rig.machine("host-2").kill();
            rig.runSeconds(0.3);
        }

        assertThat(agents).map(rig::hostOf).containsOnly("host-1");
    }
}
