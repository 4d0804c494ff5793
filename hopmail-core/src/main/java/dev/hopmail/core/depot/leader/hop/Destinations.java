package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.parcel.Shipper;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses hosts for agents that must leave theirs. A few stay in the district, which costs no parcel. Many are spread
 * over the fleet, each depot taking as much as its line has room for. A host that copies have failed to reach is shunned.
 */
final class Destinations {
    /** How far above its district's mean a host is filled before the rest of the fleet helps. */
    private static final int SPARE_AGENTS = 64;

    private static final int HOST_DRAWS = 16;
    private static final int SURVIVORS_TICKS = 50;
    private static final int SHUNNED_TICKS = 3_000;
    // A host that has just started has yet to say that its clock is checked.
    private static final int UNCHECKED_BEATS = 2;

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

    private final Map<Integer, LineRoom> lines = new HashMap<>();
    private final Map<String, Long> shunnedUntil = new HashMap<>();
    private final List<ClusterMap.Host> live = new ArrayList<>();
    private List<ClusterMap.Host> survivors = List.of();
    private long survivorsVersion;
    private long survivorsUntil;
    private int downHere;
    private boolean roomHere;
    private int meanAgents;
    private long surveyedAt;
    private long ticks;

    Destinations(GroupContext<DepotRecord> context, HostSessions hosts, Departures departures, Shipper shipper) {
        this.context = context;
        this.hosts = hosts;
        this.departures = departures;
        this.shipper = shipper;
    }

    /** {@code unwell} is as from {@link WatchedHosts#review}. */
    void tick(List<HostSession> unwell) {
        ticks++;
        lines.values().forEach(line -> line.review(context.env().nanos()));
        shunnedUntil.values().removeIf(until -> until < ticks);
        int liveHosts = hosts.sessions().size() - unwell.size();
        downHere = 0;
        for (HostSession session : unwell) {
            ClusterMap.Host host = session.inMap();
            if (host != null && host.depot() == context.group()) {
                downHere += session.shunned() ? 1 : 0;
                liveHosts += isLive(host, session) ? 1 : 0;
            }
        }
        roomHere = 2 * liveHosts >= context.topology().district(context.group()).size();
    }

    private static boolean isLive(ClusterMap.Host host, HostSession session) {
        return answers(session) && !host.draining();
    }

    /** Neighbours that fail together are declared down one by one, and each death on an agent's way would count against it. */
    private static boolean answers(HostSession session) {
        return session.inSession() && session.uplink != null && session.uplink.isHeard();
    }

    /** At most once in a tick, and only when an agent needs a host. */
    private void survey() {
        if (surveyedAt == ticks) {
            return;
        }
        surveyedAt = ticks;
        List<ClusterMap.Host> district = context.topology().district(context.group());
        live.clear();
        int agents = 0;
        for (ClusterMap.Host host : district) {
            HostSession session = hosts.session(host.name());
            agents += session.agents.size();
            if (isLive(host, session)) {
                live.add(host);
            }
        }
        meanAgents = agents / Math.max(1, district.size());
    }

    /** It has been declared down since this tick began. */
    void lost(String host) {
        live.removeIf(each -> each.name().equals(host));
    }

    /** Whether half of the district's hosts can take agents. */
    boolean roomHere() {
        return roomHere;
    }

    int downHere() {
        return downHere;
    }

    /** Null if there is none just now. An agent whose host is {@code down} takes any that there is. */
    ClusterMap.@Nullable Host choose(Resident agent, boolean down) {
        survey();
        ClusterMap.Host near = live.isEmpty() ? null : lessLoaded();
        // It would stand still until all of it had been sent.
        boolean longBacklog = agent.footprint() > agent.parcelFootprint();
        if (near != null && !shunned(near) && (longBacklog || (roomHere && load(near) < meanAgents + SPARE_AGENTS))) {
            return near;
        }
        ClusterMap.Host far = anywhere(agent);
        boolean nearWillDo = roomHere || down || context.topology().depots().size() == 1 || ticks % 100 == 0;
        return far == null && nearWillDo && !roomComesSoon(agent) ? near : far;
    }

    void shun(String host) {
        shunnedUntil.put(host, ticks + SHUNNED_TICKS);
    }

    private boolean shunned(ClusterMap.Host host) {
        return shunnedUntil.containsKey(host.name()) || departures.lacksCode(host) || lacksClock(host);
    }

    boolean lacksClock(ClusterMap.Host host) {
        Uplinks.Uplink uplink = host.depot() == context.group() ? hosts.session(host.name()).uplink : null;
        return uplink != null && uplink.uncheckedBeats > UNCHECKED_BEATS;
    }

    /** For an agent that has not run where it was put. It may have yet to hear that it was recovered. */
    static Arrival.Cause causeOfSecondTry(Resident agent) {
        boolean recovered = agent.arrival != null && agent.arrival.cause() == Arrival.Cause.RECOVERED;
        return recovered ? Arrival.Cause.RECOVERED : Arrival.Cause.DRAINED;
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

    /** The less busy of two fit hosts of the fleet. One that is shunned, or whose depot is behind, is the last resort. */
    ClusterMap.@Nullable Host anywhere(Resident agent) {
        return anywhereBut(agent, List.of());
    }

    ClusterMap.@Nullable Host anywhereBut(Resident agent, List<String> tried) {
        List<ClusterMap.Host> fleet = candidates();
        ClusterMap.Host first = null;
        ClusterMap.Host lastResort = null;
        ClusterMap.Host widest = null;
        for (int i = 0; i < HOST_DRAWS && !fleet.isEmpty(); i++) {
            ClusterMap.Host host = draw(fleet);
            if (tried.contains(host.name()) || !canTake(agent, host)) {
                continue;
            }
            if (host.depot() != context.group() && lineTo(host).freeBytes() < agent.footprint()) {
                widest = widest == null || wider(lineTo(host), lineTo(widest)) ? host : widest;
            } else if (shunned(host) || isBehind(host) || !shipper.welcomesHop(host.depot())) {
                lastResort = host;
            } else if (first == null) {
                first = host;
            } else {
                return movesTo(first) <= movesTo(host) ? first : host;
            }
        }
        if (first != null) {
            return first;
        }
        return widest != null && mustTry(lineTo(widest), agent) ? widest : lastResort;
    }

    /** The whole fleet, unless so few of it run that the draws would mostly miss them. */
    private List<ClusterMap.Host> candidates() {
        ClusterMap map = context.topology().map();
        if (HOST_DRAWS * (map.hosts().size() - downHere - context.reportedDown() + 1)
                >= map.hosts().size()) {
            return map.hosts();
        }
        if (ticks >= survivorsUntil || survivorsVersion != map.version()) {
            survivorsUntil = ticks + SURVIVORS_TICKS;
            survivorsVersion = map.version();
            survivors = map.hosts().stream()
                    .filter(host -> !departures.isDown(host))
                    .toList();
        }
        return survivors;
    }

    /** No line may have had the chance to show that it takes so large an agent. The widest gets it, once any has shown something. */
    private boolean mustTry(LineRoom widest, Resident agent) {
        return widest.freeBytes() > 0
                && 2 * agent.footprint() > widest.limitBytes()
                && (widest.proved() || !roomComesSoon(agent));
    }

    private boolean roomComesSoon(Resident agent) {
        long now = context.env().nanos();
        return lines.values().stream().anyMatch(line -> line.flowing(now) && line.freeBytes() < agent.footprint());
    }

    private static boolean wider(LineRoom one, LineRoom other) {
        return one.limitBytes() > other.limitBytes();
    }

    private LineRoom lineTo(ClusterMap.Host host) {
        return lines.computeIfAbsent(host.depot(), _ -> new LineRoom());
    }

    /** Such a depot grants fewer hops. */
    private boolean isBehind(ClusterMap.Host host) {
        return host.depot() != context.group()
                && context.grantFrom(host.depot()).hops() < Grant.PARCELS;
    }

    private boolean canTake(Resident agent, ClusterMap.Host host) {
        return (host.depot() != context.group() || answers(hosts.session(host.name())))
                && departures.obstacle(host) == null
                && !departures.isSilent(host)
                && departures.hasCredit(agent, host, Grant.FORCED_PARCELS);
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
            BooleanSupplier landed = shipper.whenAllLanded(host.depot());
            lineTo(host).sent(landed, agent.footprint(), context.env().nanos());
            return landed::getAsBoolean;
        }
        long from = agent.incarnation;
        arriving.merge(host.name(), 1, Integer::sum);
        return new Move() {
            @Override
            public boolean arrived() {
                return agent.session == null
                        || (agent.incarnation > from && (agent.arrival == null || !agent.health.mayRun()));
            }

            @Override
            public void forget() {
                arriving.merge(host.name(), -1, Integer::sum);
            }
        };
    }
}
