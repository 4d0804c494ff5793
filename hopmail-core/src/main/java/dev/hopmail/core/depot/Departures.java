package dev.hopmail.core.depot;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.HopFailure;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.Seat;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.parcel.Shipper;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides each hop that was asked for: go now, wait for arrears, credit or the home, or fail. */
final class Departures {
    private final Seat<DepotRecord> seat;
    private final Seating seating;
    private final Reports reports;
    private final Shipper shipper;
    private final Set<Resident> waiting = new LinkedHashSet<>();

    Departures(Seat<DepotRecord> seat, Seating seating, Reports reports, Shipper shipper) {
        this.seat = seat;
        this.seating = seating;
        this.reports = reports;
        this.shipper = shipper;
    }

    /** Looks at a committed request, if there is one. */
    void review(Resident agent) {
        if (!agent.wantedHost.isEmpty() && !agent.duty().leaving && !decide(agent, agent.wantedHost)) {
            waiting.add(agent);
        }
    }

    /** Deciding just behind the turn that asks puts both in one commit. */
    void turnProposed(Resident agent, HostFrame.Turned turn) {
        List<Action> actions = turn.actions();
        if (actions.isEmpty() || !(actions.getLast() instanceof Action.Hop hop)) {
            return;
        }
        if (turn.input().kind() == Input.Kind.ARRIVAL) {
            agent.duty().arrears.askedOnArrival();
        }
        if (!agent.duty().leaving
                && actions.stream().noneMatch(action -> action instanceof Action.Act act && act.atMostOnce())) {
            decide(agent, hop.host());
        }
    }

    /** Proposes the departure or the failure, unless the hop has to wait. */
    private boolean decide(Resident agent, String hostName) {
        ClusterMap.Host host = seat.topology().host(hostName);
        String obstacle = host == null ? "no host has that name" : obstacle(host);
        if (host == null || obstacle != null) {
            seat.count(Counter.HOPS_FAILED);
            agent.duty().leaving = true;
            HopFailure failure = new HopFailure(hostName, Objects.requireNonNull(obstacle));
            seat.propose(new DepotRecord.FailHop(agent.name, agent.incarnation, failure));
            return true;
        }
        if (agent.effects.awaitsItsHost()
                || agent.duty().arrears.holdBack(agent, seat.env().nanos())
                || !hasCredit(agent, host)) {
            return false;
        }
        // The brake that ends a chase: the chain grows no longer until the home has caught up.
        if (host.depot() != seat.group()
                && reports.atChainLimit(agent)
                && seat.reachable(seat.topology().homeOf(agent.name))) {
            reports.ensure(agent);
            return false;
        }
        depart(agent, host, Arrival.Cause.HOPPED);
        return true;
    }

    /** Why no agent should go to that host now, or null. */
    @Nullable
    String obstacle(ClusterMap.Host host) {
        if (host.draining()) {
            return "it is draining";
        } else if (isDown(host)) {
            return "it is down";
        }
        return seat.reachable(host.depot()) ? null : "its depot is out of reach";
    }

    boolean isDown(ClusterMap.Host host) {
        return host.depot() == seat.group()
                ? seating.berth(host.name()).shunned()
                : seat.reportedDown(host.depot(), host.name());
    }

    boolean hasCredit(Resident agent, ClusterMap.Host host) {
        return host.depot() == seat.group() || shipper.hasCredit(host.depot(), agent.weight());
    }

    void depart(Resident agent, ClusterMap.Host host, Arrival.Cause cause) {
        Duty duty = agent.duty();
        duty.leaving = true;
        if (cause == Arrival.Cause.HOPPED) {
            seat.observer()
                    .hopReached(
                            Observer.HopStep.REQUESTED,
                            new Observer.Hop(
                                    agent.name,
                                    agent.incarnation + 1,
                                    agent.host,
                                    seat.group(),
                                    host.name(),
                                    host.depot()));
        }
        int chain = duty.homeKnows ? 1 : agent.chain + 1;
        seat.propose(new DepotRecord.Depart(agent.name, agent.incarnation, host.depot(), host.name(), cause, chain));
    }

    void tick() {
        waiting.removeIf(agent -> agent.duty == null
                || agent.duty.leaving
                || agent.wantedHost.isEmpty()
                || decide(agent, agent.wantedHost));
    }

    /** Tells the observer of a step at the target, if the agent is here by a hop that was asked for. */
    static void observe(Seat<DepotRecord> seat, Observer.HopStep step, Resident agent) {
        List<AgentInfo.Hop> trail = agent.trail();
        int size = trail.size();
        if (size > 1 && trail.getLast().cause() == Arrival.Cause.HOPPED) {
            ClusterMap.Host from = seat.topology().host(trail.get(size - 2).host());
            if (from != null) {
                seat.observer()
                        .hopReached(
                                step,
                                new Observer.Hop(
                                        agent.name,
                                        agent.incarnation,
                                        from.name(),
                                        from.depot(),
                                        agent.host,
                                        seat.group()));
            }
        }
    }
}
