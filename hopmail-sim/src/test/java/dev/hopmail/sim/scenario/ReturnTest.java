package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Agents go back to their host after its outage, unless they have chosen another. */
class ReturnTest {
    private static final List<String> AGENTS = Rig.numbered("a", 40);

    /** The agents' host has died, they have been rescued to host-2, and it has just been restarted. */
    private static Rig afterAnOutage(List<String> agents) {
        Rig rig = new Rig(6, 2, Tuning.DEFAULT);
        agents.forEach(agent -> rig.create(agent, "host-1"));
        rig.machine("host-1").kill();
        rig.runSeconds(2);
        rig.cluster.restart(rig.machine("host-1"));
        return rig;
    }

    private static boolean isOrder(Frame frame) {
        return frame instanceof CallFrame.Call call
                && call.request() instanceof AgentRequest.ToAgent request
                && request.op() instanceof AgentRequest.Command command
                && command.after() >= 0;
    }

    @Test
    void aFewAgentsAreLeftWhereTheyAre() {
        List<String> few = AGENTS.subList(0, 5);
        Rig rig = afterAnOutage(few);

        rig.runSeconds(15);

        assertThat(few).map(rig::hostOf).containsOnly("host-2");
    }

    @Test
    void aHostsOutageCostsItsDepotNoElection() {
        Rig rig = afterAnOutage(AGENTS);

        int depot = rig.depotOf("host-1");
        assertThat(rig.cluster.leader(depot).orElseThrow().member().term()).isOne();
    }

    @Test
    void aChoiceThatCommitsJustAheadOfTheReturnHolds() {
        // The same run twice: the first shows when the agents are sent back.
        Rig rehearsal = afterAnOutage(AGENTS);
        long hops = rehearsal.count(Counter.HOPS);
        double seconds = 0;
        for (; rehearsal.count(Counter.HOPS) == hops && seconds < 15; seconds += 0.01) {
            rehearsal.runSeconds(0.01);
        }
        Rig rig = afterAnOutage(AGENTS);
        rig.runSeconds(seconds - 0.15);

        // An order first asks how many came before it, which takes a majority.
        AtomicBoolean ordered = new AtomicBoolean();
        Runnable mend = rig.drop(frame -> {
            ordered.compareAndSet(false, isOrder(frame));
            return ordered.get() && frame instanceof LogFrame.Append;
        });
        var _ = rig.newClient().move(AGENTS.getFirst(), "host-2");
        rig.runSeconds(0.2);
        mend.run();
        rig.runSeconds(3);

        assertThat(rig.hostOf(AGENTS.getFirst())).isEqualTo("host-2");
        assertThat(rig.inspect(AGENTS.getFirst()).trail()).hasSize(2);
        assertThat(AGENTS.subList(1, 40)).map(rig::hostOf).containsOnly("host-1");
    }
}
