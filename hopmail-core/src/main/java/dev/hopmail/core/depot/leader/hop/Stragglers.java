package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Places again an agent that a drain or a rescue put on a host which its copy does not reach. Its host is asked first, so
 * that one with a slow or deadly first turn stays where it is.
 */
final class Stragglers {
    private static final int FIRST_WAIT_TICKS = 150;
    private static final int ANSWER_TICKS = 50;
    private static final int TICKS_PER_REVIEW = 10;
    private static final long BYTES_PER_TICK = 100 << 10;
    /** An agent's trail shows no more. */
    private static final int MOST_TRIES = 6;

    private static final class Wait {
        long due;
        boolean asked;
    }

    private final GroupContext<DepotRecord> context;
    private final Destinations destinations;
    private final MoveQueue queue;
    private final Map<Resident, Wait> waits = new LinkedHashMap<>();
    private long ticks;

    Stragglers(GroupContext<DepotRecord> context, Destinations destinations) {
        this.context = context;
        this.destinations = destinations;
        this.queue = new MoveQueue(context, MovePace.RESCUE, this::overdue, this::placeAgain);
    }

    /** Each try waits twice as long as the last, or an agent that is slow to load anywhere would move for ever. */
    void seated(Resident agent) {
        int tries = agent.arrival == null ? 0 : unchosenHosts(agent).size();
        if (tries > 0 && tries <= MOST_TRIES) {
            Wait wait = new Wait();
            wait.due = ticks + ((FIRST_WAIT_TICKS + agent.parcelFootprint() / BYTES_PER_TICK) << (tries - 1));
            waits.put(agent, wait);
        }
    }

    /** Where it has been put since it was last on the host that it chose. */
    private static List<String> unchosenHosts(Resident agent) {
        List<String> hosts = new ArrayList<>();
        for (int i = agent.trail().size() - 1; i >= 0; i--) {
            AgentInfo.Hop hop = agent.trail().get(i);
            if (Binding.isChoice(hop) || hop.host().equals(Binding.chosenHost(agent))) {
                break;
            }
            hosts.add(hop.host());
        }
        return hosts;
    }

    /** Its host has its copy. Another district may have sent it to one that cannot check its clock, and so runs nothing. */
    void answered(Resident agent) {
        ClusterMap.Host host = context.topology().host(agent.host);
        if (host == null || !destinations.lacksClock(host)) {
            forget(agent);
        }
    }

    void forget(Resident agent) {
        waits.remove(agent);
    }

    void tick() {
        if (++ticks % TICKS_PER_REVIEW == 0 && !waits.isEmpty()) {
            waits.keySet().removeIf(agent -> !mayMove(agent));
            List<Resident> late = new ArrayList<>();
            waits.forEach((agent, wait) -> {
                HostSession host = AgentSession.of(agent).host;
                if (host == null || !host.inSession() || agent.attachment == 0) {
                    // Its host is being waited for or given up, which other rules judge.
                    wait.due = Math.max(wait.due, ticks + FIRST_WAIT_TICKS);
                    wait.asked = false;
                } else if (!wait.asked && ticks >= wait.due - ANSWER_TICKS) {
                    wait.asked = true;
                    host.send(new DepotFrame.AskLoaded(agent.attachment));
                } else if (ticks >= wait.due) {
                    destinations.shun(agent.host);
                    late.add(agent);
                }
            });
            if (!late.isEmpty()) {
                queue.offer(late);
            }
        }
        queue.tick();
    }

    private static boolean mayMove(Resident agent) {
        return agent.session != null
                && agent.arrival != null
                && !agent.ended
                && !agent.staying
                && agent.health.mayRun()
                && !EffectDispatcher.holdsDrain(agent);
    }

    private boolean overdue(Resident agent) {
        Wait wait = waits.get(agent);
        return wait != null && wait.asked && ticks >= wait.due && mayMove(agent);
    }

    private Destinations.@Nullable Move placeAgain(Resident agent) {
        ClusterMap.Host host = destinations.anywhereBut(agent, unchosenHosts(agent));
        if (host == null) {
            return null;
        }
        // Detached first, so that a rescue does not count as a host's death against it.
        context.propose(new DepotRecord.Detach(agent.attachment));
        return destinations.send(agent, host, Destinations.causeOfSecondTry(agent));
    }

    void stop() {
        queue.stop();
    }
}
