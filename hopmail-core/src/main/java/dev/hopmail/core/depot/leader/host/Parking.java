package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps agents that asked to stay from running while their host drains. Each is parked by a committed record once its
 * effects have finished, so that no later leader starts one on a host that has been called safe.
 */
public final class Parking {
    private static final long STRANDED_NANOS = 10_000_000_000L;
    private static final int LOOKED_AT = 64;

    private final GroupContext<DepotRecord> context;
    private final Set<HostSession> occupied = new LinkedHashSet<>();

    Parking(GroupContext<DepotRecord> context) {
        this.context = context;
    }

    /** Whether the agent waits for its host to be back in service. */
    public static boolean parked(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (!agent.staying || stay.host == null) {
            return false;
        }
        // A draining host that is down may come back, so only the record makes it safe.
        return (stay.parked && agent.parkedAtVersion != 0) || parksAllWhoStay(stay.host);
    }

    public static boolean parksAllWhoStay(HostSession session) {
        return session.shunned() && !session.drainKnown;
    }

    /** How many are {@link #parked}. While any parking is being undone, none makes the host safe. */
    public static int countAt(HostSession session) {
        if (parksAllWhoStay(session)) {
            return session.traits.stayingOn(session.host);
        }
        return session.releases > 0 ? 0 : session.traits.parkedOn(session.host);
    }

    /** One that has long been kept from running on that draining host, and has not been sent on. It looks only at a few. */
    public static Optional<Resident> strandedNewcomer(HostSession session, long nowNanos) {
        return session.agents.stream()
                .limit(LOOKED_AT)
                .filter(agent -> {
                    AgentSession stay = AgentSession.of(agent);
                    return stay.withheld
                            && !agent.staying
                            && !stay.leaving
                            && nowNanos - stay.sinceNanos > STRANDED_NANOS;
                })
                .findFirst();
    }

    /** Takes over a parking that an earlier leader committed. */
    void seated(Resident agent, HostSession session) {
        if (agent.parkedAtVersion != 0) {
            AgentSession.of(agent).parked = true;
            occupied.add(session);
        }
    }

    /** Takes a staying agent off its host if that is draining, and says whether this call did so. */
    public boolean park(Resident agent, HostSession session) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.parked || inService(session)) {
            return false;
        }
        stay.parked = true;
        occupied.add(session);
        context.propose(new DepotRecord.Park(agent.name, agent.incarnation, mapVersion()));
        return true;
    }

    /** Whether the agent must not be loaded now. If so it will be, when the drain ends. */
    boolean holds(Resident agent, HostSession session) {
        AgentSession stay = AgentSession.of(agent);
        // A newcomer is about to be sent on, and the host may have been called safe to switch off.
        stay.withheld = stay.parked || ((agent.staying || agent.arrival != null) && !inService(session));
        if (stay.withheld) {
            occupied.add(session);
        }
        return stay.withheld;
    }

    private boolean inService(HostSession session) {
        ClusterMap.Host host = context.topology().host(session.host);
        return host != null && !host.draining();
    }

    private long mapVersion() {
        return context.topology().map().version();
    }

    void tick() {
        occupied.removeIf(session -> {
            boolean back = inService(session) && session.inSession();
            if (back) {
                // Behind any parking that is still on its way, which would undo this.
                context.afterCommit(() -> release(session));
            }
            return back;
        });
    }

    private void release(HostSession session) {
        boolean undone = false;
        for (Resident agent : session.agents) {
            AgentSession stay = AgentSession.of(agent);
            // A map from before the drain does not end it.
            if (!inService(session) || mapVersion() < agent.parkedAtVersion) {
                occupied.add(session);
            } else if (stay.parked || stay.withheld) {
                if (stay.parked) {
                    context.propose(new DepotRecord.Park(agent.name, agent.incarnation, 0));
                    undone = true;
                }
                stay.parked = false;
                stay.withheld = false;
                session.reload(new DepotRecord.Attach(agent.name, agent.incarnation, agent.attachment, false));
            }
        }
        if (undone) {
            session.releases++;
            context.afterCommit(() -> session.releases--);
        }
    }
}
