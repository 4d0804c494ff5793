package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Failure;
import dev.hopmail.client.Problem;
import dev.hopmail.core.broadcast.Coordinator;
import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.depot.state.compat.QueueCaps;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.uplink.Input;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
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

    /** The answer, or null for a move, a retry or a recall that has yet to happen. */
    @Nullable
    Answer apply(Resident agent, Body.Query query) {
        return switch (query.op()) {
            case AgentRequest.Open open -> open(agent, open, query.ticket().caller());
            case AgentRequest.Post post -> post(agent, post, query.ticket());
            case AgentRequest.Ingest ingest ->
                SourceRules.ingest(rules, agent, ingest, query.ticket().caller());
            case AgentRequest.Close close -> close(agent, close, query.ticket().caller());
            case AgentRequest.Command command -> order(agent, command, query.ticket());
            case AgentRequest.Look _,
                    AgentRequest.AwaitReply _,
                    AgentRequest.ReadFailure _,
                    AgentRequest.Offer _,
                    AgentRequest.Match _ -> null;
        };
    }

    private Answer open(Resident agent, AgentRequest.Open open, String caller) {
        OutsideLane lane = agent.outside.get(open.sender());
        if (lane != null && lane.token() == open.token()) {
            return new AgentAnswer.Opened(lane.epoch(), lane.last());
        }
        long epoch = lane == null ? AgentRequest.Open.VACANT : lane.epoch();
        if (open.after() != epoch && open.after() != AgentRequest.Open.ANY) {
            return new AgentAnswer.Held(epoch);
        }
        if (agent.ended && lane != null && !rules.follows(OldRule.ENDED_AGENT_OPENS_NO_LANE)) {
            // Nothing more can be saved, so there is nobody to fence, and a repeat can still learn what was.
            return new AgentAnswer.Opened(lane.epoch(), lane.last());
        }
        if (agent.ended || (lane == null && agent.mailbox().closed())) {
            return retired(agent);
        }
        if (lane == null) {
            if (agent.outside.size() >= Limits.OUTSIDE_LANES
                    && (rules.follows(OldRule.NO_RESERVED_LANES)
                            || sendersUnder(agent, caller).size() >= Limits.RESERVED_LANES)) {
                return new ServerAnswer.Refused(
                        Problem.OVERLOADED,
                        agent.name + " has its limit of " + Limits.OUTSIDE_LANES
                                + " outside senders; close unused lanes, which an admin can do with: hopmail lanes");
            }
            if (!rules.follows(OldRule.CLOSED_LANES_EVICTED) && agent.lacksRoomForLane(owner(caller), open.sender())) {
                return new ServerAnswer.Refused(
                        Problem.OVERLOADED,
                        agent.name + " keeps the numbers of " + Limits.OUTSIDE_LANES + " closed lanes of " + caller
                                + "; use their names again, or have an admin run: hopmail lanes AGENT --forget SENDER");
            }
            lane = agent.addLane(open.sender());
        }
        agent.epochs = rules.restores.nextEpoch(agent);
        lane.reopen(agent.epochs, open.token());
        return new AgentAnswer.Opened(lane.epoch(), lane.last());
    }

    private Answer close(Resident agent, AgentRequest.Close close, String caller) {
        OutsideLane lane = agent.outside.get(close.sender());
        if (lane == null || lane.epoch() != close.epoch()) {
            return DONE;
        }
        if (close.keepsNumber()) {
            agent.closeLaneKeepingNumber(close.sender());
            List<String> evictable =
                    rules.follows(OldRule.CLOSED_LANES_EVICTED) ? agent.closedLanesOf(owner(caller)) : List.of();
            if (evictable.size() > Limits.OUTSIDE_LANES) {
                agent.forgetClosedLane(evictable.getFirst());
            }
        } else {
            agent.closeLane(close.sender());
        }
        return DONE;
    }

    private static List<String> sendersUnder(Resident agent, String name) {
        return agent.outside.keySet().stream().filter(owner(name)::owns).toList();
    }

    private static Identity owner(String name) {
        return new Identity(Identity.Role.SEND, name);
    }

    private Answer post(Resident agent, AgentRequest.Post post, Ticket ticket) {
        OutsideLane lane = agent.outside.get(post.sender());
        if (lane == null || lane.epoch() != post.epoch()) {
            return fenced(post.sender());
        }
        long digest = rules.follows(OldRule.DIGESTS_OF_SPELLING)
                ? Digests.ofSpelling(post.payload(), rules.format)
                : post.digest();
        if (post.number() <= lane.last()) {
            OutsideLane.Slot slot = lane.slot(post.number());
            return slot == null || !slot.hasDigest() ? tooOld(post.number()) : repeat(lane, slot, post);
        }
        if (agent.mailbox().closed()) {
            return retired(agent);
        }
        if (post.number() > lane.last() + 1) {
            return outOfOrder(lane);
        }
        if (QueueCaps.refuses(rules, agent, "@" + post.sender())) {
            return full(agent);
        }
        if (Feature.ONE_VERDICT.existsAt(rules.format)) {
            GrantedSender.note(agent, ticket.caller(), ticket.granted());
        }
        long entry = agent.mailbox().nextNumber();
        if (!rules.follows(OldRule.STRAYS_SEARCHED)) {
            lane.ownsFrom(entry);
        }
        lane.append(entry, digest, !rules.follows(OldRule.DIGESTS_OF_SPELLING));
        rules.save(
                agent, new Entry.Letter("@" + post.sender(), entry, rules.micros, post.payload(), post.traceparent()));
        return new AgentAnswer.Posted(false);
    }

    /** It changes nothing, so an entry of any format may be answered by today's rule. */
    private static Answer repeat(OutsideLane lane, OutsideLane.Slot slot, AgentRequest.Post post) {
        if (slot.canonical()
                ? slot.digest() == post.digest()
                : Digests.keptBeforeFormat5(slot.digest(), post.payload(), post.digest())) {
            return new AgentAnswer.Posted(true);
        }
        String next = "; the next is " + (lane.last() + 1);
        return slot.canonical() || Digests.hasOneSpelling(post.payload())
                ? new ServerAnswer.Refused(
                        Problem.NUMBER_REUSED, "number " + post.number() + " was saved with other content" + next)
                : new AgentAnswer.Unmatched("number " + post.number() + " was saved before the upgrade to 0.5.0, "
                        + "and may be the same message with its keys, sets or numbers spelt otherwise" + next);
    }

    private @Nullable Answer order(Resident agent, AgentRequest.Command command, Ticket ticket) {
        String operator = ticket.caller();
        if (!agent.orders.contains(command.token())) {
            if (agent.ended) {
                return retired(agent);
            }
            if (agent.orders.contains(~command.token())) {
                return new ServerAnswer.Refused(
                        Problem.CONFLICT, "an earlier copy of this order was refused; look again");
            }
            if (!rules.follows(OldRule.ORDERS_UNCOUNTED)) {
                if (command.after() != agent.ordersJudged) {
                    return outOfTurn(agent, command);
                }
                agent.ordersJudged++;
            }
            if (doneAlready(agent, command)) {
                if (!rules.follows(OldRule.ORDERS_UNCOUNTED)) {
                    agent.noteOrder(command.token());
                }
                return DONE;
            }
            String detail = detail(agent, command);
            OrderEnd.settle(agent, rules.depot());
            String obstacle = obey(agent, command, ticket);
            if (obstacle != null) {
                if (!rules.follows(OldRule.REFUSALS_FORGOTTEN)) {
                    // Or a late copy could be obeyed after its caller was told that it was refused.
                    agent.noteOrder(~command.token());
                }
                return new ServerAnswer.Refused(Problem.CONFLICT, obstacle);
            }
            agent.noteOrder(command.token());
            OrderEnd.begin(rules, agent, command);
            OrderEnd.settle(agent, rules.depot());
            String action = command.verb().name().toLowerCase(Locale.ROOT).replace('_', '-');
            rules.state.audit(
                    new AuditEntry(rules.micros, operator, action, agent.name, detail),
                    Feature.RIGHTS.existsAt(rules.format));
            rules.endIfDrained(agent);
        }
        return switch (command.verb()) {
            case MOVE, RETRY, RECALL, DISCARD -> null;
            default -> DONE;
        };
    }

    /** Its token is not among the agent's, which shows that it was not obeyed only if they reach back to its count. */
    private static Answer outOfTurn(Resident agent, AgentRequest.Command command) {
        return command.counted() && agent.ordersJudged - command.after() > Resident.ORDERS
                ? new ServerAnswer.Refused(
                        Problem.TIMEOUT,
                        "too many other orders for " + agent.name
                                + " came in between: this one may or may not have taken effect, and will take none later")
                : count(agent);
    }

    public static Answer count(Resident agent) {
        return new AgentAnswer.Count(agent.ordersJudged);
    }

    /** Whether another order, such as a script's retry or a second tab's, has done this very thing. */
    private static boolean doneAlready(Resident agent, AgentRequest.Command command) {
        Skips.Kept kept = Skips.kept(agent, command.argument());
        if (kept == null) {
            return false;
        }
        Failure failure = Skips.current(agent);
        return command.verb() == AgentRequest.Verb.SKIP
                ? !kept.resent() && (failure == null || !failure.id().equals(kept.id()))
                : command.verb() == AgentRequest.Verb.RESEND && kept.resent();
    }

    /** What the audit trail says of an order. */
    private String detail(Resident agent, AgentRequest.Command command) {
        if (command.verb() == AgentRequest.Verb.PURGE) {
            return agent.mailbox().waiting() + " were in its mailbox";
        }
        if (command.verb() == AgentRequest.Verb.RECALL || command.verb() == AgentRequest.Verb.DISCARD) {
            ReceiverQueue queue = agent.outbox().queueFor(command.argument());
            return queue == null
                    ? agent.outbox().messages() + " messages, to all"
                    : queue.size() + " messages, to " + queue.receiver();
        }
        if (command.verb() == AgentRequest.Verb.APPROVE) {
            Effects.Pending effect = agent.effects.withId(agent.name, command.argument());
            return command.argument()
                    + (effect == null ? "" : ", for " + effect.act().device());
        }
        Failure failure = command.verb() == AgentRequest.Verb.SKIP ? Skips.current(agent) : null;
        if (failure == null) {
            return command.argument();
        }
        if (rules.follows(OldRule.SKIPS_UNNAMED)) {
            return Objects.requireNonNull(agent.health.failed()).describe();
        }
        Payload content = failure.content();
        return failure.id() + ": " + failure.what()
                + (content == null || content.kind().isEmpty() ? "" : ", " + content.kind());
    }

    private @Nullable String skip(Resident agent, String id, String operator) {
        Failure failure = Skips.current(agent);
        if (failure == null) {
            return agent.name + " is not paused on a failure, so there is nothing to skip";
        }
        Input input = Objects.requireNonNull(agent.health.failed());
        if (rules.follows(OldRule.SKIPS_UNNAMED)) {

            Entry entry = agent.consume(input);
            if (entry != null) {
                agent.reached(entry.sender(), entry.seq(), OutsideLane.Stage.HANDLED, null);
            }
        } else if (failure.id().equals(id)) {
            Skips.skip(rules, agent, failure, input, operator);
        } else {
            return agent.name + " is now paused on something else, so nothing was skipped: " + failure.what()
                    + ", with the id " + failure.id();
        }
        resume(agent);
        return null;
    }

    private @Nullable String resend(Resident agent, String id) {
        Skips.Kept kept = Skips.kept(agent, id);
        if (kept == null) {
            return agent.name + " keeps no skipped message with that id";
        } else if (kept.entry() == null) {
            return "only a message can be sent again, and this was " + kept.what();
        } else if (agent.mailbox().closed() || agent.mailbox().full()) {
            return "the mailbox of " + agent.name + (agent.mailbox().closed() ? " is closed" : " is full");
        } else if (Skips.hasTooManyMarks(agent)) {
            return "too many messages have been sent again to " + agent.name + "; let it empty its mailbox first";
        }
        Skips.resend(rules, agent, kept, kept.entry());
        return null;
    }

    /** Obeys an order, or says why it cannot. */
    private @Nullable String obey(Resident agent, AgentRequest.Command command, Ticket ticket) {
        String operator = ticket.caller();
        switch (command.verb()) {
            case MOVE -> {
                return HopRequestRules.move(rules, agent, command.argument());
            }
            case DECLINE -> {
                return "this order was refused; look again";
            }
            case APPROVE -> {
                return effects.approve(agent, command.argument(), ticket);
            }
            case WITHDRAW -> {
                return effects.withdraw(agent, command.argument(), operator);
            }
            case PAUSE -> {
                agent.health = agent.health.pausedBy(operator);
                rules.detach(agent);
            }
            case RESUME -> resume(agent);
            case RETRY -> {
                if (!agent.health.isPaused()) {
                    return agent.name + " is not paused, so there is nothing to retry";
                }
                agent.health = Skips.current(agent) == null ? agent.health.resumed() : agent.health.retried();
                agent.health = agent.health.closedAt(rules.micros);
                if (!rules.follows(OldRule.RETRIES_UNAWAITED)) {
                    agent.health = agent.health.awaiting(agent.health.failed());
                }
                agent.retryOvertaken = false;
                rules.reattach(agent);
            }
            case SKIP -> {
                return skip(agent, command.argument(), operator);
            }
            case RESEND -> {
                return resend(agent, command.argument());
            }
            case CLOSE_LANES -> {
                List<String> senders = sendersUnder(agent, command.argument());
                if (senders.isEmpty()) {
                    return agent.name + " has no open lane of " + command.argument();
                }
                senders.forEach(agent::closeLaneKeepingNumber);
            }
            case FORGET_LANES -> {
                List<String> senders = agent.closedLanesOf(owner(command.argument()));
                if (senders.isEmpty()) {
                    return agent.name + " has no closed lane of " + command.argument();
                }
                senders.forEach(agent::forgetClosedLane);
            }
            case FORGET_SOURCES, RESTART_SOURCES -> {
                return SourceRules.forget(
                        rules, agent, command.argument(), command.verb() == AgentRequest.Verb.FORGET_SOURCES);
            }
            case RECALL, DISCARD -> {
                String receiver = command.argument();
                if (receiver.isEmpty()
                        ? agent.outbox().messages() == 0
                        : (FeedAddress.is(receiver) || agent.outbox().queueFor(receiver) == null)) {
                    return "no mail waits in the outbox of " + agent.name
                            + (receiver.isEmpty() ? "" : " for " + receiver);
                }
                // A broadcast's agents must hear what comes back, to keep its counts and to start its couriers.
                boolean broadcasts = agent.type.equals(Courier.TYPE) || agent.type.equals(Coordinator.TYPE);
                boolean discard = command.verb() == AgentRequest.Verb.DISCARD
                        && (!broadcasts || rules.follows(OldRule.COURIERS_MAIL_DISCARDED));
                if (!rules.follows(OldRule.RECALLS_UNGUARDED)
                        && agent.outbox().awaitsRecall(receiver, order -> order.discard() != discard)) {
                    return "an earlier recall is still " + (discard ? "returning" : "dropping")
                            + " some of this mail; repeat that recall to wait for its end, and then give this one";
                }
                agent.outbox().orderRecall(receiver, discard);
            }
            case PURGE -> {
                if (!agent.health.isPaused()) {
                    return agent.name + " is running; pause it first, and look at what would be dropped";
                }
                TailRules.spendAll(rules, agent);
                agent.mailbox().purge(rules.follows(OldRule.PURGE_DROPS_RETURNS));
                TimelyReplies.lostMail(agent);
                agent.outside.keySet().forEach(sender -> agent.changeLane(sender, OutsideLane::skipAllWaiting));
            }
            case RETIRE -> {
                rules.retire(agent);
                rules.reattach(agent);
            }
            case RESOLVE_ACTED,
                    RESOLVE_NOT_ACTED,
                    RESOLVE_HOST_IS_OFF,
                    RESOLVE_PATH_IS_CLEAR,
                    RESOLVE_HOST_IS_OFF_PATH_IS_CLEAR -> {
                return effects.resolve(agent, command.argument(), command.verb(), operator);
            }
        }
        return null;
    }

    private void resume(Resident agent) {
        if (!agent.health.mayRun()) {
            agent.health = agent.health.resumed().closedAt(rules.micros);
            rules.reattach(agent);
        }
    }

    public static Answer fenced(String sender) {
        return new ServerAnswer.Refused(
                Problem.FENCED, "the lane of " + sender + " was closed, or opened again by another client");
    }

    public static Answer outOfOrder(OutsideLane lane) {
        return new ServerAnswer.Refused(Problem.OUT_OF_ORDER, "number " + (lane.last() + 1) + " must be saved first");
    }

    public static Answer tooOld(long number) {
        return new ServerAnswer.Refused(
                Problem.TOO_OLD,
                "number " + number + " was saved too long ago for its content and reply to be remembered");
    }

    public static Answer full(Resident agent) {
        return new ServerAnswer.Refused(Problem.OVERLOADED, "the mailbox of " + agent.name + " is full");
    }

    public static Answer retired(Resident agent) {
        return new ServerAnswer.Refused(Problem.RETIRED, agent.name + " has retired");
    }
}
