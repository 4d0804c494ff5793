package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.effect.Fencing;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Uplinks;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.parcel.Shipper;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Declares hosts down, and moves agents off those that are down or draining as fast as the rest take them. A wrong
 * suspicion costs only time, since each departure fences the copy that it leaves behind.
 */
public final class Rescue {
    private static final int CLOSED_TICKS = 3;
    // A new leader's hosts get time to find it.
    private static final int RECONNECT_TICKS = 50;
    // Since this member started. After a power cut its hosts need time to boot.
    private static final int UNHEARD_TICKS = 1_000;
    private static final int MISSING_TICKS = 150;
    private static final int INHERITED_PER_TICK = 1_000;

    private final GroupContext<DepotRecord> context;
    private final Uplinks uplinks;
    private final HostSessions hosts;
    private final Departures departures;
    private final JoiningHosts joining;
    private final WatchedHosts watched;
    private final Destinations destinations;
    private final Evacuation rescues;
    private final Evacuation drains;
    private final Evacuation diversions;
    private final Returns returns;
    private final Crowding crowding;
    private final Stragglers stragglers;
    private final DistrictSilence silence;
    private final Outage outage = new Outage();
    private List<String> hostsDown = List.of();
    private Iterator<Resident> inherited = Collections.emptyIterator();
    private boolean rescuing;
    private long ticks;
    private long declaredDown;

    public Rescue(
            GroupContext<DepotRecord> context,
            DepotState state,
            Uplinks uplinks,
            HostSessions hosts,
            Departures departures,
            Shipper shipper,
            JoiningHosts joining) {
        this.joining = joining;
        this.context = context;
        this.uplinks = uplinks;
        this.hosts = hosts;
        this.departures = departures;
        watched = new WatchedHosts(context, uplinks, hosts);
        silence = new DistrictSilence(context, uplinks);
        destinations = new Destinations(context, hosts, departures, shipper);
        rescues = new Evacuation(
                context,
                state,
                MovePace.IDLE_RESCUE,
                (agent, session) -> session.down && needsHelp(agent) && !Fencing.mustWait(agent),
                this::move);
        drains = new Evacuation(
                context,
                state,
                MovePace.DRAIN,
                (agent, _) -> (agent.atRest() || !EffectDispatcher.holdsDrain(agent)) && needsHelp(agent),
                this::move);
        diversions = new Evacuation(
                context,
                state,
                MovePace.RESCUE,
                (agent, session) ->
                        session.missing && justHopped(agent) && needsHelp(agent) && !Fencing.mustWait(agent),
                this::move);
        returns = new Returns(context, departures, destinations);
        crowding = new Crowding(context, departures, destinations);
        stragglers = new Stragglers(context, destinations);
    }

    /** Its host has no room for it. */
    public void refused(Resident agent) {
        crowding.refused(agent);
        stragglers.forget(agent);
    }

    /** It has been saved mail, so it is rescued ahead of agents that nobody waits for. */
    public void gotMail(Resident agent) {
        HostSession host = rescuing && agent.mailbox().waiting() == 1 ? AgentSession.of(agent).host : null;
        if (host != null && host.down) {
            rescues.hurry(agent);
        }
    }

    /** Its host has its copy. */
    public void loaded(Resident agent) {
        stragglers.answered(agent);
    }

    /** How often it has declared a host down. */
    public long declaredDown() {
        return declaredDown;
    }

    public void addAlerts(List<DepotStatus.Alert> alerts) {
        crowding.addAlerts(alerts);
    }

    /** Takes the agents that a new leader has found. None of this is urgent, so they are looked at a slice at a time. */
    public void inherit(Iterator<Resident> agents) {
        inherited = agents;
        seatInherited();
    }

    private void seatInherited() {
        for (int i = 0; i < INHERITED_PER_TICK && inherited.hasNext(); i++) {
            Resident agent = inherited.next();
            if (!agent.ended) {
                seated(agent);
            }
        }
    }

    public void seated(Resident agent) {
        returns.seated(agent);
        stragglers.seated(agent);
    }

    public void unseating(Resident agent) {
        returns.unseating(agent);
        stragglers.forget(agent);
    }

    /** How many agents are due to go back to the hosts that they chose. */
    public long returnsDue() {
        return returns.due();
    }

    public void stop() {
        List.of(rescues, drains, diversions).forEach(Evacuation::stop);
        returns.stop();
        stragglers.stop();
    }

    public void audit() {
        watched.audit();
    }

    public List<String> hostsDown() {
        return hostsDown;
    }

    /** See {@link DistrictSilence}. */
    public boolean districtSilent() {
        return silence.holds();
    }

    public void tick() {
        ticks++;
        seatInherited();
        List<ClusterMap.Host> district = context.topology().district(context.group());
        // When most fall silent together the fault is likelier this member's, and another may be about to take over.
        boolean mostSilent = district.size() > 1 && 2 * uplinks.heardLately() <= district.size();
        List<HostSession> unwell = watched.review();
        destinations.tick(unwell);
        if (destinations.roomHere() && !outage.unsettled()) {
            outage.over();
        } else {
            outage.observe(
                    destinations.downHere() + context.reportedDown(),
                    context.topology().map().hosts().size());
        }
        List<String> down = new ArrayList<>();
        List<HostSession> dead = new ArrayList<>();
        List<HostSession> draining = new ArrayList<>();
        List<HostSession> missing = new ArrayList<>();
        for (HostSession session : unwell) {
            ClusterMap.Host host = session.inMap();
            if (host == null && !context.topology().removedHost(session.host)) {
                // It is newer than this map, and cannot connect until the map has caught up.
                session.unknownAt = ticks;
            }
            noteDrain(session);
            boolean foreign = (host != null && host.depot() != context.group() && !session.keptBack)
                    || hosts.cededByNewerMap(session);
            if (foreign || joining.awaits(session)) {
                session.down = false;
                session.missing = !foreign && joining.overdue(session);
                if (session.missing) {
                    down.add(session.host);
                    missing.add(session);
                }
                continue;
            }
            if (uplinks.of(session.host) == null && ticks - session.unknownAt < UNHEARD_TICKS) {
                continue;
            }
            if (!session.down && hasFailed(uplinks.of(session.host), mostSilent)) {
                declareDown(session);
            }
            session.missing = uplinks.of(session.host) == null && uplinks.ticks() > MISSING_TICKS;
            if (session.shunned() && host != null) {
                down.add(session.host);
            }
            boolean everyone = (session.down && !outage.unsettled()) || host == null || host.draining();
            if ((everyone || session.missing) && !session.agents.isEmpty()) {
                (!everyone ? missing : session.down ? dead : draining).add(session);
            }
        }
        hostsDown = down;
        silence.tick(unwell);
        rescuing = !dead.isEmpty();
        rescues.tick(dead);
        diversions.tick(missing);
        drains.tick(draining);
        returns.tick();
        crowding.tick();
        stragglers.tick();
    }

    private void noteDrain(HostSession session) {
        if (!isDraining(session)) {
            session.drainKnown = false;
        } else if (!session.drainKnown) {
            context.afterCommit(() -> session.drainKnown = isDraining(session));
        }
    }

    private boolean isDraining(HostSession session) {
        ClusterMap.Host host = session.inMap();
        // Some agents of a host that is moving are counted by neither depot.
        return host != null && host.draining() && host.move() == null;
    }

    private boolean hasFailed(Uplinks.@Nullable Uplink uplink, boolean mostSilent) {
        if (uplink == null) {
            return uplinks.ticks() > UNHEARD_TICKS && ticks > RECONNECT_TICKS;
        }
        if (uplinks.excuses(uplink)) {
            return false;
        }
        if (!uplink.open && !uplink.expired) {
            return uplink.silentTicks() > CLOSED_TICKS && ticks > RECONNECT_TICKS;
        }
        long least = context.tuning().hostSilenceMillis() * 1_000_000L / GroupContext.TICK_NANOS;
        long most = least * 3 / 2;
        return uplink.silentTicks() > (mostSilent ? most : Math.clamp(3L * uplink.longestSilence, least, most))
                && ticks > RECONNECT_TICKS;
    }

    private void declareDown(HostSession session) {
        context.count(Counter.HOSTS_FAILED);
        context.event("host-down", session.host, "declared down, with " + session.agents.size() + " agents");
        session.down = true;
        declaredDown++;
        destinations.lost(session.host);
        Uplinks.Uplink uplink = uplinks.of(session.host);
        if (uplink != null) {
            uplinks.close(uplink);
        }
    }

    private Destinations.@Nullable Move move(Resident agent) {
        HostSession session = hosts.session(agent.host);
        if (agent.staying && !departures.cameTooLate(agent)) {
            return parkOrSendOn(agent, session);
        }
        ClusterMap.Host host = destinations.choose(agent, session.down);
        return host == null ? null : destinations.send(agent, host, cause(session));
    }

    /** False of an agent that stays where it is, and need not be parked or has been. */
    private boolean needsHelp(Resident agent) {
        if (!agent.staying
                || departures.cameTooLate(agent)
                || !Binding.destination(agent).isEmpty()) {
            return true;
        }
        ClusterMap.Host host = context.topology().host(agent.host);
        return !AgentSession.of(agent).parked && (host == null || host.draining());
    }

    /** An effect that is bound to a dead host would hold up an operator's move for ever, so that move is a rescue. */
    private Destinations.@Nullable Move parkOrSendOn(Resident agent, HostSession session) {
        ClusterMap.Host next = context.topology().host(Binding.destination(agent));
        if (next != null && departures.obstacle(next) == null && departures.hasCredit(agent, next)) {
            return destinations.send(agent, next, cause(session));
        }
        return hosts.parking().park(agent, session) ? () -> agent.attachment == 0 : null;
    }

    private static boolean justHopped(Resident agent) {
        return agent.arrival != null && agent.arrival.cause() == Arrival.Cause.HOPPED;
    }

    /** It becomes a diversion, as it is applied, for an agent that has yet to run where it hopped to. */
    private static Arrival.Cause cause(HostSession session) {
        return session.down ? Arrival.Cause.RECOVERED : Arrival.Cause.DRAINED;
    }
}
