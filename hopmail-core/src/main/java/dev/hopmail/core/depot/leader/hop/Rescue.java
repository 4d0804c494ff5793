package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Releases;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Declares hosts down, and moves agents off those that are down or draining at a rate that the rest can bear. A wrong
 * suspicion costs only time, since each departure fences the copy that it leaves behind.
 */
public final class Rescue {
    private static final int MOVES_PER_TICK = 128;
    private static final int CLOSED_TICKS = 3;
    // A new leader's hosts get time to find it.
    private static final int RECONNECT_TICKS = 50;
    // Since this member started. After a power cut its hosts need time to boot.
    private static final int UNHEARD_TICKS = 1_000;
    private static final int MISSING_TICKS = 150;
    private static final int HOST_DRAWS = 16;

    private final GroupContext<DepotRecord> context;
    private final Uplinks uplinks;
    private final HostSessions hosts;
    private final Departures departures;
    private final Outage outage = new Outage();
    private List<String> hostsDown = List.of();
    private long ticks;

    public Rescue(GroupContext<DepotRecord> context, Uplinks uplinks, HostSessions hosts, Departures departures) {
        this.context = context;
        this.uplinks = uplinks;
        this.hosts = hosts;
        this.departures = departures;
    }

    public List<String> hostsDown() {
        return hostsDown;
    }

    public void tick() {
        ticks++;
        List<ClusterMap.Host> district = context.topology().district(context.group());
        // When most fall silent together the fault is likelier this member's, and another may be about to take over.
        boolean mostSilent = district.size() > 1 && 2 * uplinks.heardLately() <= district.size();
        List<ClusterMap.Host> live = new ArrayList<>();
        for (ClusterMap.Host host : district) {
            if (hosts.session(host.name()).inSession() && !host.draining()) {
                live.add(host);
            }
        }
        boolean roomHere = 2 * live.size() >= district.size();
        if (roomHere && !outage.unsettled()) {
            outage.over();
        } else {
            List<ClusterMap.Host> fleet = context.topology().map().hosts();
            outage.observe((int) fleet.stream().filter(departures::isDown).count(), fleet.size());
        }
        List<String> down = new ArrayList<>();
        int moves = MOVES_PER_TICK;
        for (HostSession session : List.copyOf(hosts.sessions())) {
            if (!session.down && hasFailed(uplinks.of(session.host), mostSilent)) {
                declareDown(session);
            }
            ClusterMap.Host host = context.topology().host(session.host);
            session.missing = uplinks.of(session.host) == null && uplinks.ticks() > MISSING_TICKS;
            if (session.shunned() && host != null) {
                down.add(session.host);
            }
            boolean everyone = (session.down && !outage.unsettled()) || host == null || host.draining();
            if ((everyone || session.missing) && !session.agents.isEmpty()) {
                moves -= evacuate(
                        session, everyone, session.down ? moves : Math.min(moves, drainMoves(session)), live, roomHere);
            } else {
                session.drainPace = null;
            }
        }
        hostsDown = down;
    }

    private int drainMoves(HostSession session) {
        if (session.drainPace == null) {
            session.drainPace = new DrainPace(context.env(), session.agents);
        }
        return session.drainPace.moves();
    }

    private boolean hasFailed(Uplinks.@Nullable Uplink uplink, boolean mostSilent) {
        if (uplink == null) {
            return uplinks.ticks() > UNHEARD_TICKS && ticks > RECONNECT_TICKS;
        }
        if (!uplink.open) {
            return uplink.silentTicks > CLOSED_TICKS && ticks > RECONNECT_TICKS;
        }
        long least = context.tuning().hostSilenceMillis() * 1_000_000L / GroupContext.TICK_NANOS;
        long most = least * 3 / 2;
        return uplink.silentTicks > (mostSilent ? most : Math.clamp(3L * uplink.longestSilence, least, most))
                && ticks > RECONNECT_TICKS;
    }

    private void declareDown(HostSession session) {
        context.count(Counter.HOSTS_FAILED);
        context.event("host-down", session.host, "declared down, with " + session.agents.size() + " agents");
        session.down = true;
        Uplinks.Uplink uplink = uplinks.of(session.host);
        if (uplink != null) {
            uplinks.close(uplink);
        }
    }

    /** Moves {@code everyone}, or else only those that have hopped here and never run. */
    private int evacuate(
            HostSession session, boolean everyone, int limit, List<ClusterMap.Host> live, boolean roomHere) {
        int tried = 0;
        for (Resident agent : session.agents) {
            if (tried == limit) {
                break;
            }
            if (AgentSession.of(agent).leaving
                    || (!session.down && Releases.holdsDrain(agent))
                    || !(everyone || justHopped(agent))) {
                continue;
            }
            if (agent.staying) {
                tried += parkOrSendOn(agent, session) ? 1 : 0;
                continue;
            }
            tried++;
            ClusterMap.Host host = roomHere && !live.isEmpty() ? null : elsewhere(agent);
            if (host == null
                    && !live.isEmpty()
                    && (roomHere || session.down || context.topology().depots().size() == 1 || ticks % 100 == 0)) {
                host = lessLoaded(live);
            }
            if (host != null) {
                departures.depart(agent, host, cause(agent, session));
            }
        }
        return tried;
    }

    /** An effect that is bound to a dead host would hold up an operator's move for ever, so that move is a rescue. */
    private boolean parkOrSendOn(Resident agent, HostSession session) {
        ClusterMap.Host next = context.topology().host(Binding.destination(agent));
        if (next != null && departures.obstacle(next) == null && departures.hasCredit(agent, next)) {
            departures.depart(agent, next, session.down ? Arrival.Cause.RECOVERED : Arrival.Cause.DRAINED);
            return true;
        }
        return hosts.parking().park(agent, session);
    }

    private static boolean justHopped(Resident agent) {
        return agent.arrival != null && agent.arrival.cause() == Arrival.Cause.HOPPED;
    }

    private static Arrival.Cause cause(Resident agent, HostSession session) {
        if (justHopped(agent)) {
            return Arrival.Cause.DIVERTED;
        }
        return session.down ? Arrival.Cause.RECOVERED : Arrival.Cause.DRAINED;
    }

    private ClusterMap.Host lessLoaded(List<ClusterMap.Host> live) {
        ClusterMap.Host one = live.get(context.env().random().nextInt(live.size()));
        ClusterMap.Host other = live.get(context.env().random().nextInt(live.size()));
        return hosts.session(one.name()).agents.size()
                        <= hosts.session(other.name()).agents.size()
                ? one
                : other;
    }

    /** Any host of the fleet that seems fit, and whose depot has credit. */
    private ClusterMap.@Nullable Host elsewhere(Resident agent) {
        List<ClusterMap.Host> hosts = context.topology().map().hosts();
        for (int draw = 0; draw < HOST_DRAWS && !hosts.isEmpty(); draw++) {
            ClusterMap.Host host = hosts.get(context.env().random().nextInt(hosts.size()));
            boolean here = host.depot() == context.group();
            if ((!here || this.hosts.session(host.name()).inSession())
                    && departures.obstacle(host) == null
                    && departures.hasCredit(agent, host)) {
                return host;
            }
        }
        return null;
    }
}
