package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/** Empties a changing set of hosts. Agents that cannot leave yet are looked at less often the more there are. */
final class Evacuation {
    private static final int LOOKS_PER_TICK = 128;

    private final BiPredicate<Resident, HostSession> mayLeave;
    private final MoveQueue queue;
    private Set<HostSession> hosts = Set.of();
    private int restTicks;

    Evacuation(
            GroupContext<?> context,
            MovePace pace,
            BiPredicate<Resident, HostSession> mayLeave,
            MoveQueue.Mover mover) {
        this.mayLeave = mayLeave;
        this.queue = new MoveQueue(context, pace, this::mustMove, mover);
    }

    private boolean mustMove(Resident agent) {
        HostSession host = AgentSession.of(agent).host;
        return host != null && hosts.contains(host) && mayLeave.test(agent, host);
    }

    /** Takes the hosts that are to be emptied now. */
    void tick(List<HostSession> now) {
        boolean added = !hosts.containsAll(now);
        if (added || now.size() != hosts.size()) {
            hosts = new LinkedHashSet<>(now);
        }
        if (added || (!now.isEmpty() && queue.isEmpty() && --restTicks < 0)) {
            List<Resident> agents = new ArrayList<>();
            restTicks = 0;
            for (HostSession host : now) {
                restTicks += host.agents.size();
                host.agents.stream()
                        .filter(agent -> !AgentSession.of(agent).leaving && mayLeave.test(agent, host))
                        .forEach(agents::add);
            }
            restTicks = (restTicks - agents.size()) / LOOKS_PER_TICK;
            queue.offer(agents);
        }
        queue.tick();
    }

    void stop() {
        queue.stop();
    }
}
