package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.HopFailure;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.effect.EffectDispatcher;
import dev.hopmail.core.depot.leader.hop.WaitingHops.Kind;
import dev.hopmail.core.depot.leader.hop.WaitingHops.Reason;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.Deploys;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.TurnBytes;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides each hop that was asked for: go now, wait for unfinished work, a silent district, credit or the home, or fail. */
public final class Departures implements Reviewer {
    private static final String NO_MEMORY =
            "its depot has no memory for an agent of this size, or no disk for its mail";

    private final GroupContext<DepotRecord> context;
    private final HostSessions hosts;
    private final Deploys deploys;
    private final Reports reports;
    private final Shipper shipper;
    private final MapCheck mapCheck;
    private final Consumer<Resident> wake;
    /** Those whose hops would fail by this member's map, while that is being checked. */
    private final Set<Resident> doubted = new HashSet<>();

    private final WaitingHops<Resident> waiting = new WaitingHops<>();

    public Departures(
            GroupContext<DepotRecord> context,
            HostSessions hosts,
            Deploys deploys,
            Reports reports,
            Shipper shipper,
            MapCheck mapCheck,
            Consumer<Resident> wake) {
        this.mapCheck = mapCheck;
        this.context = context;
        this.hosts = hosts;
        this.deploys = deploys;
        this.reports = reports;
        this.shipper = shipper;
        this.wake = wake;
    }

    /** Whether it has a committed request to hop, or a host to go back to. */
    public static boolean concerns(Resident agent) {
        return !agent.wantedHost.isEmpty() || (Binding.strayed(agent) && !agent.ended);
    }

    @Override
    public boolean review(Resident agent) {
        if (!concerns(agent) || AgentSession.of(agent).leaving) {
            return false;
        }
        reconsider(agent);
        return AgentSession.of(agent).leaving;
    }

    @Override
    public boolean polls(Resident agent) {
        return waiting.contains(agent);
    }

    /** Its host has just been sent it. */
    public void loaded(Resident agent) {
        if (!agent.atRest() || AgentSession.of(agent).hop != null) {
            delayOf(agent).count(agent, context.env().nanos());
        }
    }

    /** Its host has given up a turn through no fault of the agent's. */
    public void abandoned(Resident agent) {
        delayOf(agent).abandoned(context.env().nanos());
    }

    public static HopDelay delayOf(Resident agent) {
        return HopState.of(agent).delay;
    }

    private @Nullable Reason decide(Resident agent) {
        if (wouldArriveForEver(agent)) {
            fail(agent, agent.host, "the agent is there already");
            return null;
        } else if (!agent.wantedHost.isEmpty()) {
            return decide(agent, agent.wantedHost);
        }
        return concerns(agent) ? returnToStay(agent) : null;
    }

    /** Whether it asks for its own host in the very arrival that the same request caused. */
    private static boolean wouldArriveForEver(Resident agent) {
        if (!agent.wantedHost.equals(agent.host)
                || agent.hopRequest == null
                || agent.hopRequest.askedBy() != Input.Kind.ARRIVAL) {
            return false;
        }
        List<AgentInfo.Hop> trail = agent.trail();
        return agent.lastCause() == Arrival.Cause.HOPPED
                && trail.size() > 1
                && trail.get(trail.size() - 2).host().equals(agent.host);
    }

    /** Even to a host that is down or draining, to be parked there. If that host has been removed, it stays here. */
    private @Nullable Reason returnToStay(Resident agent) {
        ClusterMap.Host host = context.topology().host(Binding.chosenHost(agent));
        if (host == null) {
            return context.topology().removedHost(Binding.chosenHost(agent))
                    ? null
                    : new Reason(Kind.MAP, context.group());
        } else if (!Binding.callsBackTo(agent, host.name())) {
            return new Reason(Kind.OWN_WORK, context.group());
        } else if (!context.reachable(host.depot()) || !hasCredit(agent, host)) {
            return forRoom(agent, host);
        }
        depart(agent, host, Arrival.Cause.HOPPED);
        return null;
    }

    private Reason forRoom(Resident agent, ClusterMap.Host host) {
        Kind credit = shipper.bulky(agent.parcelFootprint()) ? Kind.BULKY_CREDIT : Kind.CREDIT;
        return new Reason(fitsInMemory(agent, host) ? credit : Kind.MEMORY, host.depot());
    }

    /** Deciding just behind the turn that asks puts both in one commit. */
    public void turnProposed(Resident agent, TurnBytes turn) {
        if (!turn.hops()) {
            return;
        }
        List<Action> actions = turn.decode().actions().list();
        Action.Hop hop = (Action.Hop) actions.getLast();
        delayOf(agent).asked(turn.kind());
        if (!AgentSession.of(agent).leaving
                && !hop.host().equals(agent.host)
                && !EffectDispatcher.hasManyDevices(agent)
                && actions.stream()
                        .noneMatch(action -> action instanceof Action.Act act
                                && (act.atMostOnce() || !act.host().isEmpty()))) {
            decide(agent, hop.host());
        }
    }

    /** Proposes the departure or the failure, or else says what the hop has to wait for. */
    private @Nullable Reason decide(Resident agent, String hostName) {
        ClusterMap.Host host = context.topology().host(hostName);
        if (mapMayMislead(hostName)) {
            failUnlessMapIsOld(agent, hostName);
            return new Reason(Kind.OWN_WORK, context.group());
        }
        String obstacle = obstacle(hostName);
        if (host == null || obstacle != null) {
            fail(agent, hostName, Objects.requireNonNull(obstacle));
            return null;
        }
        HopDelay delay = delayOf(agent);
        long now = context.env().nanos();
        long handlerNanos = context.tuning().handlerMillis() * 1_000_000L;
        if (Binding.holdsHop(agent, hostName)
                || delay.holdBack(agent, now, handlerNanos, TailFetcher.awaitsLetters(context, agent))) {
            delay.held(now, handlerNanos).ifPresent(nanos -> wakeIn(nanos, agent));
            return new Reason(Kind.OWN_WORK, context.group());
        }
        // An agent that stands still cannot shrink, and its mail makes it larger, so it might never fit.
        if (delay.longUnfit(fitsInMemory(agent, host), now, nanos -> wakeIn(nanos, agent)) && agent.awaitsHop()) {
            fail(agent, hostName, NO_MEMORY);
            return null;
        }
        if (isSilent(host)) {
            return new Reason(Kind.SILENCE, host.depot());
        }
        if (!shipper.welcomesHop(host.depot()) || !hasCredit(agent, host)) {
            return forRoom(agent, host);
        }
        // A download can take minutes, and a command would expire meanwhile. Its agent runs no turn there until then.
        if (lacksCode(host) && !hostName.equals(agent.host) && !Binding.hasEffectFor(agent, hostName)) {
            return new Reason(Kind.CODE, host.depot());
        }
        // The brake that ends a chase: the chain grows no longer until the home has caught up.
        if (host.depot() != context.group()
                && reports.atChainLimit(agent)
                && context.reachable(context.topology().homeOf(agent.name))) {
            reports.ensure(agent);
            return new Reason(Kind.HOME, context.topology().homeOf(agent.name));
        }
        depart(agent, host, Arrival.Cause.HOPPED);
        return null;
    }

    /** Whether the map speaks against that host in a way that a newer one might not. */
    public boolean mapMayMislead(String hostName) {
        ClusterMap.Host host = context.topology().host(hostName);
        return host == null ? !context.topology().removedHost(hostName) : host.draining();
    }

    private void failUnlessMapIsOld(Resident agent, String hostName) {
        AgentSession stay = AgentSession.of(agent);
        if (!doubted.add(agent)) {
            return;
        }
        mapCheck.ask(current -> {
            doubted.remove(agent);
            if (agent.session != stay) {
                return;
            }
            if (!stay.leaving && agent.wantedHost.equals(hostName) && mapMayMislead(hostName)) {
                fail(agent, hostName, current ? Objects.requireNonNull(obstacle(hostName)) : unconfirmed(hostName));
            }
            reconsider(agent);
        });
    }

    /** What can truly be said of such a host while the map cannot be checked. */
    public String unconfirmed(String hostName) {
        String known =
                context.topology().host(hostName) == null ? "knows of no such host" : "last heard that it drains";
        return "the agent's depot " + known + ", and the roster is out of reach";
    }

    private void fail(Resident agent, String hostName, String obstacle) {
        Invariant.check(!AgentSession.of(agent).leaving, "a hop that is on its way is not failed");
        context.count(Counter.HOPS_FAILED);
        AgentSession.of(agent).leaving = true;
        context.propose(new DepotRecord.FailHop(agent.name, agent.incarnation, new HopFailure(hostName, obstacle)));
    }

    private void wakeIn(long nanos, Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        context.env().schedule(nanos, () -> {
            if (agent.session == stay) {
                wake.accept(agent);
            }
        });
    }

    /** As {@link EffectDispatcher.WayBack#goBack}. */
    public @Nullable String goBack(Resident agent, String hostName) {
        ClusterMap.Host host = context.topology().host(hostName);
        String obstacle = host == null ? "its depot knows of no such host" : obstacle(host);
        if (host != null && obstacle == null && !fitsInMemory(agent, host)) {
            return NO_MEMORY;
        }
        if (host != null
                && obstacle == null
                && !AgentSession.of(agent).leaving
                && Binding.callsBackTo(agent, hostName)
                && hasCredit(agent, host)) {
            depart(agent, host, Arrival.Cause.HOPPED);
        }
        return obstacle;
    }

    private @Nullable String obstacle(String hostName) {
        ClusterMap.Host host = context.topology().host(hostName);
        return host == null ? "no host has that name" : obstacle(host);
    }

    /** Why no agent should go to that host now, or null. */
    public @Nullable String obstacle(ClusterMap.Host host) {
        if (host.draining()) {
            return "it is draining";
        } else if (isDown(host)) {
            return "it is down";
        }
        return context.reachable(host.depot()) ? null : "its depot is out of reach";
    }

    /** Whether that host's depot, or most of its district, has just fallen silent. A parcel could not be called back. */
    boolean isSilent(ClusterMap.Host host) {
        int depot = host.depot();
        return depot != context.group()
                && (!context.answers(depot) || context.grantFrom(depot).hops() == 0);
    }

    boolean isDown(ClusterMap.Host host) {
        return host.depot() == context.group()
                ? hosts.session(host.name()).shunned()
                : context.reportedDown(host.depot(), host.name());
    }

    boolean lacksCode(ClusterMap.Host host) {
        return deploys.isLate(host);
    }

    boolean hasCredit(Resident agent, ClusterMap.Host host) {
        return hasCredit(agent, host, Grant.PARCELS);
    }

    boolean hasCredit(Resident agent, ClusterMap.Host host, int mostParcels) {
        return host.depot() == context.group()
                || (shipper.hasCredit(host.depot(), agent.parcelFootprint(), mostParcels)
                        && fitsInMemory(agent, host)
                        && shipper.hasReserved(
                                host.depot(),
                                agent.name,
                                agent.parcelFootprint(),
                                agent.footprint() - agent.parcelFootprint()));
    }

    private boolean fitsInMemory(Resident agent, ClusterMap.Host host) {
        return host.depot() == context.group()
                || (agent.parcelFootprint() <= context.grantFrom(host.depot()).largestParcel()
                        && shipper.hasDiskFor(host.depot(), agent.footprint() - agent.parcelFootprint()));
    }

    void depart(Resident agent, ClusterMap.Host host, Arrival.Cause cause) {
        depart(agent, host, cause, false);
    }

    /** Sends it back to the host that it chose, to even out the load. */
    void sendBack(Resident agent, ClusterMap.Host host) {
        depart(agent, host, Arrival.Cause.DRAINED, true);
    }

    private void depart(Resident agent, ClusterMap.Host host, Arrival.Cause cause, boolean evensOut) {
        AgentSession stay = AgentSession.of(agent);
        Invariant.check(!stay.leaving, "an agent has one departure on its way at a time");
        stay.leaving = true;
        if (stay.hop != null) {
            delayOf(agent).over();
        }
        if (cause == Arrival.Cause.HOPPED) {
            context.observer()
                    .hopReached(
                            Observer.HopStep.REQUESTED,
                            new Observer.Hop(
                                    agent.name,
                                    agent.incarnation + 1,
                                    agent.host,
                                    context.group(),
                                    host.name(),
                                    host.depot()));
        }
        int chain = nextChain(agent);
        long ahead = stay.host == null ? 0 : stay.host.clockAheadMicros();
        context.propose(new DepotRecord.Depart(
                agent.name,
                agent.incarnation,
                host.depot(),
                host.name(),
                cause,
                chain,
                evensOut,
                ahead,
                cameTooLate(agent),
                TailFetcher.headBytes(context)));
        if (host.depot() != context.group()) {
            shipper.reserve(host.depot(), agent.parcelFootprint());
        }
    }

    /** Whether its host was removed before it had run there. An old map or a slow parcel can bring that about. */
    boolean cameTooLate(Resident agent) {
        return agent.arrival != null && context.topology().removedHost(agent.host);
    }

    /** Sends it after its host, to that host's depot. */
    void followHost(Resident agent, ClusterMap.Host host) {
        AgentSession stay = AgentSession.of(agent);
        Invariant.check(!stay.leaving && host.depot() != context.group(), "an agent follows its host once, and away");
        stay.leaving = true;
        context.propose(new DepotRecord.FollowHost(agent.name, agent.incarnation, host.depot(), nextChain(agent)));
        shipper.reserve(host.depot(), agent.parcelFootprint());
    }

    private static int nextChain(Resident agent) {
        return AgentSession.of(agent).hop instanceof HopState hop && hop.homeKnows ? 1 : agent.chain + 1;
    }

    public void tick() {
        waiting.tick(this::reconsider);
    }

    private void reconsider(Resident agent) {
        AgentSession stay = (AgentSession) agent.session;
        Reason reason = stay == null || stay.leaving ? null : decide(agent);
        if (stay != null && reason != null) {
            if (waiting.put(agent, reason) && reason.kind() == Kind.SILENCE) {
                context.count(Counter.HOPS_HELD);
            }
            // The queues come round to every hop, so none needs a timer to become overdue.
            var _ = delayOf(agent).waitsFor(awaited(reason), context.env().nanos());
            return;
        }
        waiting.remove(agent);
        if (stay != null) {
            delayOf(agent).over();
        }
    }

    private static @Nullable String awaited(Reason reason) {
        return switch (reason.kind()) {
            case OWN_WORK -> null;
            case CREDIT, BULKY_CREDIT -> "that host's depot to take more agents";
            case MEMORY -> "memory: that host's depot has none for an agent of this size, or no disk for its mail";
            case SILENCE -> "that host's district to answer";
            case HOME -> "its home to record where it is";
            case CODE -> "that host to fetch the deployed code";
            case MAP -> "a map that has that host";
        };
    }

    /** Tells the observer of a step at the target, if the agent is here by a hop that was asked for. */
    public static void observe(GroupContext<DepotRecord> context, Observer.HopStep step, Resident agent) {
        List<AgentInfo.Hop> trail = agent.trail();
        int size = trail.size();
        if (size > 1 && agent.arrivedAs == agent.incarnation && agent.lastCause() == Arrival.Cause.HOPPED) {
            ClusterMap.Host from = context.topology().host(trail.get(size - 2).host());
            if (from != null) {
                context.observer()
                        .hopReached(
                                step,
                                new Observer.Hop(
                                        agent.name,
                                        agent.incarnation,
                                        from.name(),
                                        from.depot(),
                                        agent.host,
                                        context.group()));
            }
        }
    }
}
