package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.backup.Offline;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.uplink.Action;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Agents as 0.2.0 left them, when they are next loaded. */
class UnboundAgentsTest {
    private final Rules rules = new Rules(Offline.context(1, SpillDisk.NONE));
    private final Resident agent =
            rules.state.add(AgentImage.of(new Newborn("crew", "Type", "host-0", "@admin", null, List.of()), 1));

    private void load(int format) {
        rules.format = format;
        rules.micros = 1_000;
        rules.reattach(agent);
    }

    @ParameterizedTest
    @CsvSource({
        "4, DRAINED, host-1, (not known)",
        "4, RECOVERED, host-1, (not known)",
        "4, RECOVERED, host-0, host-0",
        "4, HOPPED, host-1, host-1",
        "3, DRAINED, host-1, host-0"
    })
    void oneThatWorkedAHostWhichItDidNotChooseCommandsNone(int format, Arrival.Cause cause, String host, String goal) {
        agent.host = host;
        agent.noteHop(new AgentInfo.Hop(2, host, ++agent.incarnation, cause));
        load(format);

        assertThat(agent.workingCopy().goal()).isEqualTo(goal);
    }

    @Test
    void onlyEachDevicesFirstCommandMayHaveBeenTried() {
        for (String device : List.of("switch", "switch", "tap")) {
            agent.effects.record(
                    new Action.Act("gear", device, Payload.EMPTY, 0, false, "", 0, false, null, false, 0, "", 0),
                    false,
                    SteadyTime.NONE,
                    0,
                    null);
        }
        load(4);

        List<Effects.Pending> effects = agent.effects.image().pending();
        assertThat(effects).map(Effects.Pending::mayHaveActed).containsExactly(true, false, true);
        assertThat(effects.get(1).act().id("crew", 2)).isEqualTo("crew#2");
    }
}
