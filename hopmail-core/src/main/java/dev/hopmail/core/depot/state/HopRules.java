package dev.hopmail.core.depot.state;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Location;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.depot.state.compat.UnboundAgents;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.parcel.Arriving;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.route.Envelope;
import java.util.Objects;

/**
 * Commits departures and landings. A crash mid-move needs no protocol of its own: before the departure commits the
 * agent is here, and after it the parcel lands exactly once.
 */
final class HopRules {
    private final Rules rules;
    private final DepotState state;
    private final MailRules mail;
    private final int depot;

    HopRules(Rules rules, MailRules mail, int depot) {
        this.mail = mail;
        this.rules = rules;
        this.state = rules.state;
        this.depot = depot;
    }

    void depart(DepotRecord.Depart proposed) {
        Resident agent = state.edit(proposed.agent(), proposed.incarnation());
        if (agent == null || agent.ended) {
            return;
        }
        DepotRecord.Depart depart = diverts(agent, proposed) ? proposed.diverted() : proposed;
        UnboundAgents.review(rules, agent);
        boolean outdated = depart.evensOut() && !Binding.freeToReturn(agent, depart.host());
        if (outdated
                || !(depart.cause() == Arrival.Cause.HOPPED
                        ? mayHop(agent, depart.host())
                        : depart.hostRemoved() || mayRescue(agent, depart.host()))) {
            rules.events.stayed(agent);
            return;
        }
        if (proposed.cause() == Arrival.Cause.RECOVERED) {
            BlameRules.hostLost(rules, agent, proposed.hostAheadMicros());
        }
        rules.detach(agent);
        Stranded.refuse(rules, agent, agent.effects.recorded());
        rules.events.unseating(agent);
        String from = agent.host;
        OrderEnd.settle(agent, depot);
        beginIncarnation(agent, depart);
        OrderEnd.settle(agent, depart.depot());
        if (depart.depot() == depot) {
            state.recount(agent);
            rules.events.departed(agent, from, depart, null);
            seat(agent);
            return;
        }
        TailRules.leave(rules, agent, depart.headBytes());
        rules.events.departed(agent, from, depart, freeze(agent, depart.depot(), depart.chain()));
    }

    /** Only its address changes. It has no arrival, and its trail, its wishes and its effects stay as they are. */
    void followHost(DepotRecord.FollowHost follow) {
        Resident agent = state.edit(follow.agent(), follow.incarnation());
        if (agent == null || agent.ended) {
            return;
        }
        rules.detach(agent);
        rules.events.unseating(agent);
        agent.incarnation++;
        rules.events.followedHost(agent, freeze(agent, follow.depot(), follow.chain()));
    }

    void cedeHost(DepotRecord.CedeHost cede) {
        state.cededHosts.merge(cede.host(), cede.mapVersion(), Math::max);
    }

    private Parcel freeze(Resident agent, int target, int chain) {
        rules.events.freezing(agent);
        agent.chain = chain;
        if (agent.effects.size() > 0 && Feature.ONE_VERDICT.existsAt(rules.format)) {
            agent.effects
                    .headStream()
                    .filter(Effects.Pending::isCommandUnderWay)
                    .forEach(effect -> state.unknownOutcomes.add(
                            UnknownOutcomes.of(agent, effect)
                                    .asAttempt(Math.max(1, effect.attempts().made())),
                            rules.events));
        }
        Parcel parcel = state.outbound.put(target, agent.frozenWithoutBacklog(), Backlog.of(agent));
        state.remove(agent);
        Location next = new Location(agent.host, target, agent.incarnation);
        state.addPointer(new DepotItem.Pointer(agent.name, next, rules.micros, state.outbound.departures()));
        return parcel;
    }

    /** Only now is it known whether the agent ran on the host that it hopped to.  */
    private boolean diverts(Resident agent, DepotRecord.Depart depart) {
        return !rules.follows(OldRule.DIVERSIONS_GUESSED)
                && depart.cause() != Arrival.Cause.HOPPED
                && !depart.evensOut()
                && (!agent.staying || depart.hostRemoved())
                && agent.arrival != null
                && (agent.arrival.cause() == Arrival.Cause.HOPPED
                        || (agent.arrival.cause() == Arrival.Cause.DIVERTED
                                && !rules.follows(OldRule.DIVERSIONS_FORGOTTEN)));
    }

    /** Turns that were in flight when the hop was decided may have recorded effects that it would strand. */
    private boolean mayHop(Resident agent, String host) {
        if (rules.follows(OldRule.EFFECTS_UNBOUND)) {
            return agent.wantedHost.equals(host);
        }
        return agent.wantedHost.equals(host) ? !Binding.holdsHop(agent, host) : Binding.callsBackTo(agent, host);
    }

    /** The turn that asked to stay may have been in flight when the move was decided. */
    private static boolean mayRescue(Resident agent, String host) {
        return !agent.staying || host.equals(Binding.destination(agent));
    }

    private void beginIncarnation(Resident agent, DepotRecord.Depart depart) {
        if (!rules.follows(OldRule.EFFECTS_UNBOUND)) {
            String chosen = agent.wantedHost.equals(depart.host()) ? depart.host() : Binding.chosenHost(agent);
            agent.chosenHost = depart.cause() == Arrival.Cause.HOPPED ? "" : chosen;
        }
        // An agent must hear of its creation, wherever it first runs.
        if (agent.arrival == null || agent.arrival.cause() != Arrival.Cause.CREATED) {
            agent.arrival = new Arrival(depart.cause(), agent.host);
        }
        agent.parkedAtVersion = 0;
        agent.incarnation++;
        agent.host = depart.host().intern();
        if (agent.wantedHost.equals(depart.host())) {
            HopRequestRules.reached(rules, agent);
        }
        agent.noteHop(new AgentInfo.Hop(rules.micros, agent.host, agent.incarnation, depart.cause()));
        CarriedMail.moved(rules, agent);
    }

    private void seat(Resident agent) {
        rules.events.seated(agent);
        rules.reattach(agent);
    }

    void park(DepotRecord.Park park) {
        Resident agent = state.edit(park.agent(), park.incarnation());
        if (agent != null) {
            agent.parkedAtVersion = park.mapVersion();
            state.recount(agent);
            if (park.mapVersion() != 0) {
                rules.detach(agent);
            }
        }
    }

    void failHop(DepotRecord.FailHop failure) {
        Resident agent = state.edit(failure.agent(), failure.incarnation());
        if (agent == null || agent.ended) {
            return;
        }
        if (agent.wantedHost.equals(failure.failure().host())) {
            agent.wantedHost = "";
            rules.save(
                    agent,
                    new Entry.HopFailed(agent.mailbox().nextNumber(), failure.failure(), HopCauses.ofRequest(agent)));
            HopRequestRules.ended(rules, agent, true);
        }
        rules.events.stayed(agent);
    }

    void receive(DepotRecord.Receive receive) {
        ParcelFrame.Piece piece = receive.piece();
        Arriving whole = state.inbound.add(receive.source(), piece);
        rules.events.pieceTaken(
                receive.source(),
                piece.number(),
                whole == null ? null : land(whole, Objects.requireNonNullElse(piece.sent(), SteadyTime.NONE)));
    }

    void receive(DepotRecord.ReceiveOld receive) {
        rules.restores.adopt(receive.piece().restore());
        Arriving whole = state.inbound.add(receive.source(), receive.piece());
        rules.events.pieceTaken(
                receive.source(), receive.piece().number(), whole == null ? null : land(whole, SteadyTime.NONE));
    }

    private Resident land(Arriving parcel, SteadyTime sent) {
        Cargo cargo = parcel.takePart(Cargo.class);
        Resident agent = state.add(
                cargo instanceof Newborn newborn
                        ? AgentImage.of(newborn, rules.restores.birthMicros(newborn))
                        : (AgentImage) cargo);
        AgentParts.restore(agent, parcel);
        state.recount(agent);
        agent.effects.retime(sent, rules.steady);
        if (cargo instanceof Newborn) {
            rules.placed(agent);
        }
        rules.events.landed(agent);
        seat(agent);
        rules.restores.landed(agent);
        if (cargo instanceof Newborn newborn && newborn.records() != null) {
            mail.accept(Envelope.of(agent.name, 0, newborn.records()));
        }
        return agent;
    }

    void expire(DepotRecord.Expire expire) {
        DepotItem.Pointer pointer = state.pointers.get(expire.agent());
        if (pointer != null && pointer.next().incarnation() == expire.incarnation()) {
            state.removePointer(expire.agent());
            rules.events.pointerExpired();
        }
    }

    void bury(DepotRecord.Bury bury) {
        Resident agent = state.agent(bury.agent());
        if (agent != null && agent.ended) {
            state.edit(agent);
            state.remove(agent);
            rules.events.buried(agent);
        }
    }
}
