package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.state.DepotState;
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
    private final DepotState state;
    private final MoveQueue queue;
    private final List<Resident> passedOver = new ArrayList<>();
    private Set<HostSession> hosts = Set.of();
    private int restTicks;

    Evacuation(
            GroupContext<?> context,
            DepotState state,
            MovePace pace,
            BiPredicate<Resident, HostSession> mayLeave,
            MoveQueue.Mover mover) {
        this.state = state;
        this.mayLeave = mayLeave;
        this.queue = new MoveQueue(context, pace, this::mustMove, mover);
    }

    private boolean mustMove(Resident agent) {
        HostSession host = AgentSession.of(agent).host;
        return host != null && hosts.contains(host) && mayLeave.test(agent, host);
    }

    /** Takes the hosts that are to be emptied now. */
    void tick(List<HostSession> now) {
        if (now.isEmpty() && hosts.isEmpty()) {
            return;
        }
        List<HostSession> added =
                now.stream().filter(host -> !hosts.contains(host)).toList();
        if (!added.isEmpty() || now.size() != hosts.size()) {
            hosts = new LinkedHashSet<>(now);
            if (now.isEmpty()) {
                queue.offer(List.of());
                passedOver.clear();
            }
        }
        if (!queue.isEmpty()) {
            added.forEach(this::enqueue);
            if (--restTicks < 0) {
                lookAgain();
            }
        } else if (!added.isEmpty() || (!now.isEmpty() && --restTicks < 0)) {
            queue.offer(List.of());
            passedOver.clear();
            now.forEach(this::enqueue);
            restTicks = passedOver.size() / LOOKS_PER_TICK;
        }
        queue.tick();
    }

    private void enqueue(HostSession host) {
        state.forEach(host.agents, agent -> {
            if (!AgentSession.of(agent).leaving && mayLeave.test(agent, host)) {
                queue.add(agent);
            } else {
                passedOver.add(agent);
            }
        });
    }

    /** One that only had to outwait a lease has a command, so it must not wait for all the idle ones too. */
    private void lookAgain() {
        passedOver.removeIf(agent -> {
            boolean stays = agent.session != null && !AgentSession.of(agent).leaving;
            if (stays && mustMove(agent)) {
                queue.add(agent);
                return true;
            }
            return !stays;
        });
        restTicks = passedOver.size() / LOOKS_PER_TICK;
    }

    /** It has got work, and so passes those that have none. */
    void hurry(Resident agent) {
        queue.add(agent);
    }

    void stop() {
        queue.stop();
    }
}
