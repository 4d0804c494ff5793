package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.DepotFrame;

/** A host runs nothing behind a turn that hops until it hears that the hop waits or has failed. This tells it so. */
public final class HopWaits implements Reviewer {
    private final Env env;

    public HopWaits(Env env) {
        this.env = env;
    }

    /** Its host is to be told, unless the agent turns out to be leaving. */
    public static void owe(Resident agent) {
        HopState.of(agent).hostAwaitsWord = true;
    }

    @Override
    public boolean review(Resident agent) {
        HopState hop = HopState.of(agent);
        boolean tells = hop.hostAwaitsWord && !AgentSession.of(agent).leaving;
        hop.hostAwaitsWord = false;
        if (tells) {
            // Otherwise each hop in a backlog would cost a commit's time. Its last message's hop may go at once.
            long ahead = Math.max(0, hop.delay.backlogLeft(agent, env.nanos()) - 1);
            HostSessions.tell(agent, new DepotFrame.HopWaits(agent.attachment, agent.turns, ahead));
        }
        return tells;
    }

    @Override
    public boolean polls(Resident agent) {
        return false;
    }
}
