package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/** Open bugs of whom a host's death counts against. */
class KnownBlameIssuesTest {
    private final Rig rig = new Rig();

    @KnownIssue
    void anAgentWhoseMessagesEachEndOneHostIsPausedBesideAHandlerThatAlwaysRuns() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("slow", "host-1");
        rig.on("work", (_, _) -> Fiber.sleep(2 * World.SECOND));
        rig.create("bad", "host-1");
        List<String> killed = new ArrayList<>();
        rig.on("poison", (turn, host) -> {
            if (killed.size() < turn.get(Rig.COUNT, 0)) {
                Fiber.sleep(200 * World.MILLI);
                killed.add(host.machine().name());
                host.crash();
                rig.world.after(World.SECOND, () -> rig.cluster.restart(host.machine()));
            }
        });
        for (int sent = 0; sent < 8; sent++) {
            rig.send("slow", "work");
            rig.send("bad", "poison");
            rig.runSeconds(5);
        }
        AgentInfo.Phase phase = rig.inspect("bad").phase();

        rightBehaviour(() -> assertThat(phase).as("after it ended %s", killed).isEqualTo(AgentInfo.Phase.PAUSED));
    }
}
