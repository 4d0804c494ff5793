package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Keeps agents that asked to stay, or that have yet to run there, from running while their host drains. None of this is replicated: a new leader parks
 * them again, and a host that is down runs nothing anyway.
 */
public final class Parking {
    private final GroupContext<DepotRecord> context;
    private final Set<HostSession> occupied = new LinkedHashSet<>();

    Parking(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Whether the agent waits for its host to be back in service. */
    public static boolean parked(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        return agent.staying && stay.host != null && (stay.parked || stay.host.shunned());
    }

    /** Takes a staying agent off its host if that is draining, and says whether this call did so. */
    public boolean park(Resident agent, HostSession session) {
        if (AgentSession.of(agent).parked || !holds(agent, session)) {
            return false;
        }
        if (agent.attachment != 0) {
            context.propose(new DepotRecord.Detach(agent.attachment));
        }
        return true;
    }

    /** Whether the agent must not be loaded now. If so it will be, when the drain ends. */
    boolean holds(Resident agent, HostSession session) {
        // A newcomer is about to be sent on, and the host may have been called safe to switch off.
        boolean parked = (agent.staying || agent.arrival != null) && !inService(session);
        AgentSession.of(agent).parked = parked;
        if (parked) {
            occupied.add(session);
        }
        return parked;
    }

    private boolean inService(HostSession session) {
        ClusterMap.Host host = context.topology().host(session.host);
        return host != null && !host.draining();
    }

    void tick() {
        occupied.removeIf(session -> {
            boolean back = inService(session) && session.inSession();
            if (back) {
                // Behind any detachment that is still on its way, which would undo this.
                context.afterCommit(() -> release(session));
            }
            return back;
        });
    }

    private static void release(HostSession session) {
        for (Resident agent : session.agents) {
            AgentSession stay = AgentSession.of(agent);
            if (stay.parked) {
                stay.parked = false;
                session.reloads.add(new DepotRecord.Attach(agent.name, agent.incarnation, agent.attachment, false));
            }
        }
    }
}
