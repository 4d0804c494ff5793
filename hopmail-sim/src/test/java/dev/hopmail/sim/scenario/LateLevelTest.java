package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A new cluster's servers learn its level only after their first elections. */
class LateLevelTest {
    private boolean depotsAnswer;

    @Test
    void aHomeThatLearnsTheLevelDuringItsChecksCreatesAgents() {
        Rig rig = new Rig(3, 3, 2, 2, Tuning.DEFAULT, cluster -> {
            cluster.servers().forEach(server -> server.machine().install(RollingUpgrade.PREVIOUS));
            cluster.network().tap((_, _, frame, _) -> depotsAnswer || !(frame instanceof GroupFrame.Checked));
        });
        rig.runSeconds(3);
        List<SimMachine> servers =
                rig.cluster.servers().stream().map(server -> server.machine()).toList();
        for (SimMachine server : servers) {
            server.kill();
            server.install(Release.CURRENT);
            rig.cluster.restart(server);
            rig.runSeconds(20);
        }
        for (SimMachine server : servers) {
            Objects.requireNonNull(server.process()).levels().learn(Release.CURRENT.newest());
        }
        rig.runSeconds(1);
        depotsAnswer = true;
        rig.runSeconds(1);

        rig.create("a", "host-1");
        assertThat(rig.hostOf("a")).isEqualTo("host-1");
    }
}
