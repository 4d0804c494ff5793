package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Applies what clients ask of an agent: outside senders' lanes, and operators' orders. */
public final class ClientRules {
    private static final Answer DONE = new ServerAnswer.Done();

    private final Rules rules;
    private final EffectRules effects;

    ClientRules(Rules rules, EffectRules effects) {
        this.rules = rules;
        this.effects = effects;
    }

    /** The answer, or null for a move that has yet to happen. */
    @Nullable
    Answer apply(Resident agent, Body.Query query) {
        return switch (query.op()) {
            case AgentRequest.Open open -> open(agent, open);
            case AgentRequest.Post post -> post(agent, post);
            case AgentRequest.Close close -> {
                OutsideLane lane = agent.outside.get(close.sender());
                if (lane != null && lane.epoch() == close.epoch()) {
                    agent.outside.remove(close.sender());
                }
                yield DONE;
            }
            case AgentRequest.Command command ->
                order(agent, command, query.ticket().caller());
            case AgentRequest.Look _, AgentRequest.AwaitReply _ -> null;
        };
    }

    private static Answer open(Resident agent, AgentRequest.Open open) {
        OutsideLane lane = agent.outside.get(open.sender());
        if (lane != null && lane.token() == open.token()) {
            return new AgentAnswer.Opened(lane.epoch(), lane.last());
        }
        long epoch = lane == null ? AgentRequest.Open.VACANT : lane.epoch();
        if (open.after() != epoch && open.after() != AgentRequest.Open.ANY) {
            return new AgentAnswer.Held(epoch);
        }
        if (agent.ended || (lane == null && agent.mailbox.closed())) {
            return retired(agent);
        }
        if (lane == null) {
            if (agent.outside.size() >= Limits.OUTSIDE_LANES) {
                return new ServerAnswer.Refused(
                        Problem.OVERLOADED,
                        agent.name + " has its limit of " + Limits.OUTSIDE_LANES
                                + " outside senders; close unused lanes");
            }
            lane = new OutsideLane(new OutsideLane.Image(0, 0, 0, List.of()));
            agent.outside.put(open.sender(), lane);
        }
        lane.reopen(++agent.epochs, open.token());
        return new AgentAnswer.Opened(lane.epoch(), lane.last());
    }

    private Answer post(Resident agent, AgentRequest.Post post) {
        OutsideLane lane = agent.outside.get(post.sender());
        if (lane == null || lane.epoch() != post.epoch()) {
            return fenced(post.sender());
        }
        long digest = OutsideLane.digest(post.payload());
        if (post.number() <= lane.last()) {
            OutsideLane.Slot slot = lane.slot(post.number());
            if (slot == null) {
                return tooOld(post.number());
            }
            return slot.digest() == digest
                    ? new AgentAnswer.Posted(true)
                    : new ServerAnswer.Refused(
                            Problem.NUMBER_REUSED,
                            "number " + post.number() + " was saved with other content; the next is "
                                    + (lane.last() + 1));
        }
        if (agent.mailbox.closed()) {
            return retired(agent);
        }
        if (post.number() > lane.last() + 1) {
            return new ServerAnswer.Refused(
                    Problem.OUT_OF_ORDER, "number " + (lane.last() + 1) + " must be saved first");
        }
        if (rules.fullFor(agent, "@" + post.sender())) {
            return full(agent);
        }
        long entry = agent.mailbox.nextNumber();
        lane.append(entry, digest);
        rules.save(
                agent, new Entry.Letter("@" + post.sender(), entry, rules.micros, post.payload(), post.traceparent()));
        return new AgentAnswer.Posted(false);
    }

    private @Nullable Answer order(Resident agent, AgentRequest.Command command, String operator) {
        if (!agent.orders.contains(command.token())) {
            if (agent.ended) {
                return retired(agent);
            }
            Input failed = agent.health.failed();
            String detail =
                    command.verb() == AgentRequest.Verb.SKIP && failed != null ? failed.describe() : command.argument();
            String obstacle = obey(agent, command, operator);
            if (obstacle != null) {
                return new ServerAnswer.Refused(Problem.CONFLICT, obstacle);
            }
            agent.noteOrder(command.token());
            String action = command.verb().name().toLowerCase(Locale.ROOT).replace('_', '-');
            rules.state.audit(new AuditEntry(rules.micros, operator, action, agent.name, detail));
            rules.endIfDrained(agent);
        }
        return command.verb() == AgentRequest.Verb.MOVE ? null : DONE;
    }

    /** Obeys an order, or says why it cannot. */
    private @Nullable String obey(Resident agent, AgentRequest.Command command, String operator) {
        switch (command.verb()) {
            case MOVE -> agent.wantedHost = command.argument().equals(agent.host) ? "" : command.argument();
            case PAUSE -> {
                agent.health = agent.health.pausedBy(operator);
                rules.detach(agent);
            }
            case RESUME -> resume(agent);
            case SKIP -> {
                Input failed = agent.health.failed();
                if (!agent.health.isPaused() || failed == null || !agent.has(failed)) {
                    return agent.name + " is not paused on a failure, so there is nothing to skip";
                }
                agent.handled(agent.consume(failed), null);
                resume(agent);
            }
            case RETIRE -> {
                agent.retire();
                rules.reattach(agent);
            }
            case RESOLVE_ACTED, RESOLVE_NOT_ACTED -> {
                if (!effects.resolve(
                        agent, command.argument(), command.verb() == AgentRequest.Verb.RESOLVE_ACTED, operator)) {
                    return agent.name + " has no effect " + command.argument() + " with an unknown outcome";
                }
            }
        }
        return null;
    }

    private void resume(Resident agent) {
        if (agent.health.isPaused()) {
            agent.health = agent.health.resumed();
            rules.reattach(agent);
        }
    }

    public static Answer fenced(String sender) {
        return new ServerAnswer.Refused(
                Problem.FENCED, "the lane of " + sender + " was closed, or opened again by another client");
    }

    public static Answer tooOld(long number) {
        return new ServerAnswer.Refused(
                Problem.TOO_OLD,
                "number " + number + " was saved too long ago for its content and reply to be remembered");
    }

    public static Answer full(Resident agent) {
        return new ServerAnswer.Refused(Problem.OVERLOADED, "the mailbox of " + agent.name + " is full");
    }

    static Answer retired(Resident agent) {
        return new ServerAnswer.Refused(Problem.RETIRED, agent.name + " has retired");
    }
}
