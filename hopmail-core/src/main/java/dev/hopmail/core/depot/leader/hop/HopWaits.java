package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.uplink.DepotFrame;

/** A host runs nothing behind a turn that hops until it hears that the hop waits or has failed. This tells it so. */
public final class HopWaits implements Reviewer {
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
            HostSessions.tell(agent, new DepotFrame.HopWaits(agent.attachment, agent.turns));
        }
        return tells;
    }

    @Override
    public boolean polls(Resident agent) {
        return false;
    }
}
