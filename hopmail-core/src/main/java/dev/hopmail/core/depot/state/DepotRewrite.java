package dev.hopmail.core.depot.state;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Ticket;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Turns a depot's replayed state into the first state of a new era. It has agents, their segments and an audit trail, and no parcels,
 * pointers or attachments, so it depends on nothing that other groups or hosts remember.
 */
public final class DepotRewrite {
    private static final int STEP_BYTES = 256 << 10;
    private static final String UNFINISHED = "it may have acted after the backup that was restored";

    private final Rules rules;
    private final DepotState state;

    /** It changes that state, which must be in no running member, by the rules of the level at which the era begins. */
    public DepotRewrite(Rules rules, int level, long micros) {
        this.rules = rules;
        this.state = rules.state;
        rules.format = level;
        rules.micros = micros;
    }

    /** Removes the agents that are elsewhere, or have retired, by a later log than this depot's. */
    public void drop(Predicate<String> outdated) {
        for (Resident agent : List.copyOf(state.agents())) {
            if (outdated.test(agent.name)) {
                state.detach(agent);
                state.remove(agent);
            }
        }
    }

    /** Takes a parcel that was on its way here. */
    public void land(Cargo cargo) {
        Resident agent =
                state.add(cargo instanceof Newborn newborn ? AgentImage.of(newborn, rules.micros) : (AgentImage) cargo);
        if (cargo instanceof Newborn newborn
                && newborn.records() instanceof Body.Query(Ticket ticket, AgentRequest.Ingest ingest)) {
            var _ = SourceRules.ingest(rules, agent, ingest, ticket.caller());
            state.recount(agent);
        }
    }

    /** Drops the segments that no agent's tail has. */
    public void keepSegments(Predicate<Segment.Id> needed) {
        state.segments.keepOnly(needed);
    }

    /** Takes segments that a salvage lacks out of that resident's tail. */
    public void loseSegments(String name, List<Segment> lost) {
        TailRules.lose(rules, Objects.requireNonNull(state.agent(name)), lost);
    }

    /** Among logs of different moments, a creator may no longer have the message that its agent waits for. */
    public void awaitNoFirstMessages() {
        state.agents().stream()
                .filter(agent -> agent.awaitedFirst != null && !agent.awaitedFirst.saved())
                .forEach(agent -> agent.awaitedFirst = null);
    }

    /** Copies the backlog of an agent that has landed without it, from the state of its source. */
    public void addBacklog(String name, Backlog backlog) {
        Resident agent = Objects.requireNonNull(state.agent(name));
        for (long next = 0; next < backlog.size(); ) {
            Backlog.Piece piece = backlog.piece(next, STEP_BYTES);
            piece.addTo(agent);
            next += piece.size();
            state.relieve();
        }
        state.recount(agent);
    }

    /**
     * Gives the snapshot's chunks.
     *
     * @param leastEpoch above that of any lane that the lost future has opened
     */
    public Iterator<byte[]> finish(long leastEpoch, int chunkBytes) {
        EffectRules effects = new EffectRules(rules);
        // Some may be of agents that are not restored. Leaders find the others again among their residents.
        state.unknownOutcomes.clear();
        for (Resident agent : state.agents()) {
            rules.detach(agent);
            agent.chain = 0;
            // A canary of the new era may get the same id.
            agent.pausedUnder = 0;
            // Nothing has timed its commands while the backup lay on a shelf.
            agent.effects.retime(SteadyTime.NONE, SteadyTime.NONE);
            fenceLanes(agent, leastEpoch);
            doubtCommands(effects, agent, Long.MAX_VALUE);
        }
        state.forgetOtherGroups();
        return state.snapshot(chunkBytes);
    }

    /** A sender must hear that mail for which it has receipts may be gone. */
    static void fenceLanes(Resident agent, long leastEpoch) {
        agent.epochs = Math.max(agent.epochs + 1, leastEpoch);
        agent.outside.values().forEach(lane -> lane.reopen(agent.epochs, 0));
    }

    /** The lost future may have sent any of them. One with an id is sent again under that id, and any other never. */
    static void doubtCommands(EffectRules effects, Resident agent, long recordedBefore) {
        for (Effects.Pending effect : commands(agent)) {
            if (effect.act().recordedMicros() >= recordedBefore) {
                continue;
            }
            if (effect.act().atMostOnce()) {
                effects.endUnknown(agent, maybeHeld(effect), UNFINISHED);
            } else {
                agent.effects.replace(maybeHeld(
                        effect.with(effect.released(), effect.attempts().lost(UNFINISHED))));
            }
        }
    }

    static Effects.Pending maybeHeld(Effects.Pending effect) {
        Effects.Attempts attempts = effect.attempts();
        return effect.with(effect.released(), attempts.with(attempts.holders().afterRestore()));
    }

    static List<Effects.Pending> commands(Resident agent) {
        return agent.effects
                .all()
                .filter(effect -> !effect.unknown() && !effect.act().read())
                .toList();
    }
}
