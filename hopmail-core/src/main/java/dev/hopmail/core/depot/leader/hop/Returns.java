package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evens the load out after an outage or a drain: agents that were moved off the hosts that they chose go back, once those
 * have been fit for a while. An agent that is on the host that it chose is never moved.
 */
final class Returns {
    private static final int TICKS_PER_REVIEW = 50;
    private static final int COUNTED_EXACTLY = 256;

    /** Those that chose one host. */
    private static final class Displaced {
        final Set<Resident> agents = new LinkedHashSet<>();
        long fitNanos;
    }

    private final GroupContext<DepotRecord> context;
    private final Departures departures;
    private final Destinations destinations;
    private final MoveQueue queue;
    private final Map<String, Displaced> byHost = new LinkedHashMap<>();
    private final Map<Resident, String> chosenHosts = new HashMap<>();
    private boolean returning;
    private long ticks;

    Returns(GroupContext<DepotRecord> context, Departures departures, Destinations destinations) {
        this.context = context;
        this.departures = departures;
        this.destinations = destinations;
        this.queue = new MoveQueue(context, MovePace.RETURN, this::mayReturn, this::begin);
    }

    void seated(Resident agent) {
        Arrival.Cause cause = agent.lastCause();
        if (cause == Arrival.Cause.HOPPED || cause == Arrival.Cause.CREATED) {
            return;
        }
        String chosen = Binding.chosenHost(agent);
        if (!chosen.equals(agent.host)) {
            chosenHosts.put(agent, chosen);
            byHost.computeIfAbsent(chosen, _ -> new Displaced()).agents.add(agent);
        }
    }

    void unseating(Resident agent) {
        String chosen = chosenHosts.remove(agent);
        if (chosen != null) {
            Objects.requireNonNull(byHost.get(chosen)).agents.remove(agent);
        }
    }

    void tick() {
        if (++ticks % TICKS_PER_REVIEW == 0) {
            review();
        }
        queue.tick();
    }

    void stop() {
        queue.stop();
    }

    private void review() {
        byHost.values().removeIf(displaced -> displaced.agents.isEmpty());
        int waiting = 0;
        for (Map.Entry<String, Displaced> each : byHost.entrySet()) {
            Displaced displaced = each.getValue();
            boolean fit = isFit(each.getKey());
            displaced.fitNanos = fit ? displaced.fitNanos + TICKS_PER_REVIEW * GroupContext.TICK_NANOS : 0;
            waiting += fit ? displaced.agents.size() : 0;
        }
        returning = areEnough(waiting);
        if (queue.isEmpty() && returning) {
            List<Resident> agents = byHost.values().stream()
                    .filter(this::hasProved)
                    .flatMap(displaced -> displaced.agents.stream())
                    .toList();
            queue.offer(agents);
        }
    }

    /** How many agents will go back unless something changes, also those whose hosts have yet to prove fit. */
    long due() {
        List<Map.Entry<String, Displaced>> fit =
                byHost.entrySet().stream().filter(each -> isFit(each.getKey())).toList();
        if (!areEnough(
                fit.stream().mapToInt(each -> each.getValue().agents.size()).sum())) {
            return 0;
        }
        return fit.stream()
                .mapToLong(each -> countFree(each.getValue().agents, each.getKey()))
                .sum();
    }

    /** Status must not read a crowd of them, so past a few that are free all count. */
    private static long countFree(Set<Resident> agents, String chosen) {
        long free = agents.stream()
                .filter(agent -> isFree(agent, chosen))
                .limit(COUNTED_EXACTLY)
                .count();
        return free < COUNTED_EXACTLY ? free : agents.size();
    }

    private boolean isFit(String name) {
        ClusterMap.Host host = context.topology().host(name);
        return host != null && departures.obstacle(host) == null;
    }

    /** A few are not worth a move. Once many are, the hosts that come back last get theirs too. */
    private boolean areEnough(int agents) {
        return agents >= (returning ? 1 : context.tuning().returnAgents());
    }

    /** Nothing forces this move, so an agent that may have killed its host is not carried to another. */
    private static boolean isFree(Resident agent, String chosen) {
        return Binding.freeToReturn(agent, chosen) && !agent.health.isPaused() && !agent.health.careful();
    }

    private boolean hasProved(Displaced displaced) {
        return displaced.fitNanos > context.tuning().returnMillis() * 1_000_000L;
    }

    private boolean mayReturn(Resident agent) {
        String chosen = chosenHosts.get(agent);
        if (chosen != null && !chosen.equals(Binding.chosenHost(agent))) {
            // An operator has told it to stay.
            unseating(agent);
            return false;
        }
        return chosen != null
                && hasProved(Objects.requireNonNull(byHost.get(chosen)))
                && agent.arrival == null
                && isFree(agent, chosen);
    }

    private Destinations.@Nullable Move begin(Resident agent) {
        ClusterMap.Host host = context.topology().host(Binding.chosenHost(agent));
        return host != null && destinations.welcomes(agent, host) ? destinations.sendBack(agent, host) : null;
    }
}
