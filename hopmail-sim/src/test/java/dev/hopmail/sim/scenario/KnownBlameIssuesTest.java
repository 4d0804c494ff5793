package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** Open bugs of whom a host's death counts against. */
class KnownBlameIssuesTest {
    private final Rig rig = new Rig();

    @KnownIssue
    void anAgentWhoseMessagesEachEndOneHostIsPaused() {
        rig.allowBlocking();
        rig.create("bad", "host-1");
        List<String> killed = new ArrayList<>();
        rig.on("poison", (turn, host) -> {
            if (killed.size() < turn.get(Rig.COUNT, 0)) {
                Fiber.sleep(200 * World.MILLI);
                killed.add(host.machine().name());
                host.machine().kill();
                rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
            }
        });
        for (int sent = 0; sent < 20; sent++) {
            rig.send("bad", "poison");
            rig.runSeconds(5);
        }
        AgentInfo.Phase phase = rig.inspect("bad").phase();

        rightBehaviour(() -> assertThat(phase).as("after it ended %s", killed).isEqualTo(AgentInfo.Phase.PAUSED));
    }

    @KnownIssue
    void fourPowerCutsDuringOneHandlerDoNotPauseItsAgent() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("innocent", "host-1");
        List<SimHost> begunOn = new ArrayList<>();
        rig.on("work", (_, host) -> {
            begunOn.add(host);
            Fiber.sleep(5 * World.SECOND);
        });
        rig.send("innocent", "work");
        for (int cuts = 0; cuts < 4; cuts++) {
            rig.until(() -> !begunOn.isEmpty());
            rig.runSeconds(1);
            begunOn.clear();
            rig.machine("host-1").cutPower();
            rig.runSeconds(5);
            rig.cluster.restart(rig.machine("host-1"));
        }
        rig.runSeconds(30);
        AgentInfo agent = rig.inspect("innocent");

        rightBehaviour(() -> assertThat(agent.phase()).as("%s", agent.problem()).isNotEqualTo(AgentInfo.Phase.PAUSED));
    }
}
