package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host that falls silent is left once, and its agents hear why. */
class SilentHostTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void noAgentIsRescuedToTheHostThatItHasLost(int districtSize) {
        Rig rig = new Rig(3, districtSize, Tuning.DEFAULT);
        List<String> agents = Rig.numbered("a", 30);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        rig.machine("host-1").cutPower();
        rig.runSeconds(8);

        for (String agent : agents) {
            assertThat(rig.inspect(agent).trail())
                    .map(AgentInfo.Hop::host)
                    .hasSize(2)
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aDiversionOutlastsASecondRescue() {
        Rig rig = new Rig(6, 6, Tuning.DEFAULT);
        rig.on("go", (turn, _) -> turn.hop("host-2"));
        rig.create("a", "host-1");
        Runnable load = rig.drop(DepotFrame.Load.class::isInstance);
        rig.machine("host-2").cutPower();
        rig.send("a", "go");
        rig.until(() -> rig.inspect("a").trail().size() == 3);
        rig.machine(rig.hostOf("a")).kill();
        load.run();
        rig.runSeconds(1);

        assertThat(rig.inspect("a").trail())
                .map(AgentInfo.Hop::cause)
                .hasSize(4)
                .endsWith(Arrival.Cause.DIVERTED);
    }
}
