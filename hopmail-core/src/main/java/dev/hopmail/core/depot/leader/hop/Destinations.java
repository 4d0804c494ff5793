package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.parcel.Shipper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses hosts for agents that must leave theirs. A few stay in the district, which costs no parcel. Many are spread
 * over the fleet, and a receiver that is slow to take them gets fewer.
 */
final class Destinations {
    /** How far above its district's mean a host is filled before the rest of the fleet helps. */
    private static final int SPARE_AGENTS = 64;

    private static final int HOST_DRAWS = 16;

    /** A move that has begun. */
    interface Move {
        /** Whether the agent has run on its new host in this district, or another depot has committed it. */
        boolean arrived();

        /** It is no longer waited for. */
        default void forget() {}
    }

    private final GroupContext<DepotRecord> context;
    private final HostSessions hosts;
    private final Departures departures;
    private final Shipper shipper;
    /** The moves under way to each host of this district. */
    private final Map<String, Integer> arriving = new HashMap<>();

    private final List<ClusterMap.Host> live = new ArrayList<>();
    private boolean roomHere;
    private int meanAgents;
    private long ticks;

    Destinations(GroupContext<DepotRecord> context, HostSessions hosts, Departures departures, Shipper shipper) {
        this.context = context;
        this.hosts = hosts;
        this.departures = departures;
        this.shipper = shipper;
    }

    void tick() {
        ticks++;
        List<ClusterMap.Host> district = context.topology().district(context.group());
        live.clear();
        int agents = 0;
        for (ClusterMap.Host host : district) {
            agents += hosts.session(host.name()).agents.size();
            if (hosts.session(host.name()).inSession() && !host.draining()) {
                live.add(host);
            }
        }
        roomHere = 2 * live.size() >= district.size();
        meanAgents = agents / Math.max(1, district.size());
    }

    /** Whether half of the district's hosts can take agents. */
    boolean roomHere() {
        return roomHere;
    }

    /** Null if there is none just now. An agent whose host is {@code down} takes any that there is. */
    ClusterMap.@Nullable Host choose(Resident agent, boolean down) {
        ClusterMap.Host near = live.isEmpty() ? null : lessLoaded();
        if (near != null && roomHere && load(near) < meanAgents + SPARE_AGENTS) {
            return near;
        }
        ClusterMap.Host far = anywhere(agent);
        boolean nearWillDo = roomHere || down || context.topology().depots().size() == 1 || ticks % 100 == 0;
        return far == null && nearWillDo ? near : far;
    }

    private ClusterMap.Host lessLoaded() {
        ClusterMap.Host one = draw(live);
        ClusterMap.Host other = draw(live);
        return load(one) <= load(other) ? one : other;
    }

    private int load(ClusterMap.Host host) {
        return hosts.session(host.name()).agents.size() + arriving.getOrDefault(host.name(), 0);
    }

    private ClusterMap.Host draw(List<ClusterMap.Host> from) {
        return from.get(context.env().random().nextInt(from.size()));
    }

    /** The less busy of two fit hosts of the fleet. One whose depot is behind is the last resort. */
    ClusterMap.@Nullable Host anywhere(Resident agent) {
        List<ClusterMap.Host> fleet = context.topology().map().hosts();
        ClusterMap.Host first = null;
        ClusterMap.Host lastResort = null;
        for (int i = 0; i < HOST_DRAWS && !fleet.isEmpty(); i++) {
            ClusterMap.Host host = draw(fleet);
            if (!canTake(agent, host)) {
                continue;
            }
            if (!shipper.welcomesHop(host.depot())) {
                lastResort = host;
            } else if (first == null) {
                first = host;
            } else {
                return movesTo(first) <= movesTo(host) ? first : host;
            }
        }
        return first == null ? lastResort : first;
    }

    private boolean canTake(Resident agent, ClusterMap.Host host) {
        return (host.depot() != context.group() || hosts.session(host.name()).inSession())
                && departures.obstacle(host) == null
                && departures.hasCredit(agent, host);
    }

    /** Whether it could take the agent, and its depot is not holding hops back. */
    boolean welcomes(Resident agent, ClusterMap.Host host) {
        return canTake(agent, host) && shipper.welcomesHop(host.depot());
    }

    private double movesTo(ClusterMap.Host host) {
        return host.depot() == context.group()
                ? arriving.getOrDefault(host.name(), 0)
                : (double) shipper.parcelsTo(host.depot())
                        / context.topology().district(host.depot()).size();
    }

    Move send(Resident agent, ClusterMap.Host host, Arrival.Cause cause) {
        departures.depart(agent, host, cause);
        return follow(agent, host);
    }

    Move sendBack(Resident agent, ClusterMap.Host host) {
        departures.sendBack(agent, host);
        return follow(agent, host);
    }

    private Move follow(Resident agent, ClusterMap.Host host) {
        if (host.depot() != context.group()) {
            return shipper.whenAllLanded(host.depot())::getAsBoolean;
        }
        long from = agent.incarnation;
        arriving.merge(host.name(), 1, Integer::sum);
        return new Move() {
            @Override
            public boolean arrived() {
                return agent.session == null
                        || (agent.incarnation > from && (agent.arrival == null || agent.health.isPaused()));
            }

            @Override
            public void forget() {
                arriving.merge(host.name(), -1, Integer::sum);
            }
        };
    }
}
