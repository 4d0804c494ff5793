package dev.hopmail.core.depot.leader.query;

import dev.hopmail.client.Location;
import dev.hopmail.client.OpenLane;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.admission.MemoryGuard;
import dev.hopmail.core.depot.leader.hop.Departures;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.MailboxRoom;
import dev.hopmail.core.depot.leader.host.Reviewer;
import dev.hopmail.core.depot.leader.mail.Backpressure;
import dev.hopmail.core.depot.leader.mail.Recalls;
import dev.hopmail.core.depot.leader.mail.Router;
import dev.hopmail.core.depot.state.ClientRules;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.FirstMessage;
import dev.hopmail.core.depot.state.OrderEnd;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.depot.state.SourceRules;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Mailbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.MapCheck;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Desk;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.route.Ticket;
import dev.hopmail.core.store.Footprint;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Clients' requests for residents: reads from confirmed state, proposals for the rest, and whoever must wait. */
public final class ClientRequests implements Reviewer {
    // Clients repeat their calls, so a waiter need not last, and the oldest can give way.
    private static final int MAX_WAITERS = 4_096;

    /** A call that waits. A read waits until the mailbox has given up {@code taken} entries, and {@code lettersTaken} letters. */
    private record Waiter(Resident agent, Envelope envelope, Body.Query query, long taken, long lettersTaken) {
        /** At least as many entries as are still ahead of it, and at least as many letters. */
        long ahead() {
            Mailbox mailbox = agent.mailbox();
            return Math.max(taken - mailbox.taken(), lettersTaken - mailbox.lettersTaken());
        }

        boolean waitsForMail() {
            Mailbox mailbox = agent.mailbox();
            return (mailbox.waiting() > 0 && mailbox.taken() < taken)
                    || (mailbox.lettersWaiting() > 0 && mailbox.lettersTaken() < lettersTaken);
        }
    }

    /** The clients that wait for one of an agent's turns, or for its move. Never empty. */
    private record Waiters(List<Waiter> list) implements AgentSession.Part {}

    private final GroupContext<DepotRecord> context;
    private final Router router;
    private final Desk desk;
    private final MemoryGuard memory;
    private final StateCopies copies;
    private final Departures departures;
    private final MapCheck mapCheck;
    private final Recalls recalls;

    public ClientRequests(
            GroupContext<DepotRecord> context,
            Router router,
            Desk desk,
            Departures departures,
            MemoryGuard memory,
            StateCopies copies,
            MapCheck mapCheck,
            Recalls recalls) {
        this.recalls = recalls;
        this.mapCheck = mapCheck;
        this.copies = copies;
        this.memory = memory;
        this.context = context;
        this.router = router;
        this.desk = desk;
        this.departures = departures;
    }

    public void take(Resident agent, Envelope envelope, Body.Query query) {
        if (!(query.op() instanceof AgentRequest.Command move && mapMayMislead(move))) {
            judge(agent, envelope, query);
            return;
        }
        mapCheck.ask(current -> {
            // The newer map may revoke its caller.
            if (agent.session == null || denial(agent, query) != null) {
                router.route(envelope);
            } else if (current || !mapMayMislead(move)) {
                judge(agent, envelope, query);
            } else {
                String why = "cannot move to " + move.argument() + ": " + departures.unconfirmed(move.argument());
                answer(agent, envelope, new ServerAnswer.Refused(Problem.CONFLICT, why));
            }
        });
    }

    private boolean mapMayMislead(AgentRequest.Command order) {
        return order.verb() == AgentRequest.Verb.MOVE && !order.counted() && departures.mapMayMislead(order.argument());
    }

    private void judge(Resident agent, Envelope envelope, Body.Query query) {
        Answer denial = CommandRights.denial(agent, query, context.topology());
        Answer refusal = denial != null ? denial : refusal(agent, query.op());
        if (refusal != null) {
            answer(agent, envelope, refusal);
        } else if (query.op() instanceof AgentRequest.Command order && !order.counted()) {
            // An old count is harmless: the order that names it is told a newer one.
            answer(agent, envelope, ClientRules.count(agent));
        } else if (query.op() instanceof AgentRequest.Offer offer) {
            // Behind what is proposed, so that a message that is only slow to commit is not asked for again.
            context.afterCommit(() -> answer(agent, envelope, offered(agent, offer)));
        } else if (query.op() instanceof AgentRequest.Look
                || query.op() instanceof AgentRequest.Match
                || query.op() instanceof AgentRequest.AwaitReply
                || query.op() instanceof AgentRequest.ReadFailure) {
            // A deposed leader's state is committed, but it may be old.
            context.confirm(() -> {
                if (agent.session == null) {
                    router.route(envelope);
                } else {
                    await(agent, envelope);
                }
            });
        } else {
            context.propose(new DepotRecord.Accept(
                    query.ticket().granted() == null ? envelope : envelope.judgedAt(agent.incarnation)));
        }
    }

    private @Nullable Answer refusal(Resident agent, AgentRequest.Op op) {
        if (op instanceof AgentRequest.Numbered post && obstacle(agent, post) != null) {
            OutsideLane lane = agent.outside.get(post.sender());
            if (lane != null
                    && lane.epoch() == post.epoch()
                    && post.number() > lane.last()
                    && !agent.mailbox().closed()) {
                context.count(Counter.MESSAGES_REFUSED);
                return obstacle(agent, post);
            }
        }
        if (op instanceof AgentRequest.Ingest ingest) {
            Answer obstacle = obstacle(
                    agent,
                    ingest.source(),
                    (long) Footprint.ENTRY * ingest.letters().size() + ingest.bytes());
            if (obstacle != null && SourceRules.maySave(agent, ingest)) {
                context.count(Counter.MESSAGES_REFUSED);
                return obstacle;
            }
        }
        if (op instanceof AgentRequest.Open open && memory.share() == 0 && !agent.outside.containsKey(open.sender())) {
            return memory.refusal("new lanes");
        }
        // Only a call that can never be obeyed may be refused without a record.
        if (op instanceof AgentRequest.Command command
                && command.verb() == AgentRequest.Verb.MOVE
                && !command.counted()) {
            ClusterMap.Host host = context.topology().host(command.argument());
            if (host == null) {
                return new ServerAnswer.Refused(Problem.UNKNOWN_HOST, "no host is named " + command.argument());
            }
            String obstacle = departures.obstacle(host);
            if (obstacle != null) {
                return new ServerAnswer.Refused(Problem.CONFLICT, "cannot move to " + host.name() + ": " + obstacle);
            }
        }
        return null;
    }

    /** Why a new message from outside must wait, or null. */
    public @Nullable Answer obstacle(Resident agent, AgentRequest.Numbered message) {
        long footprint =
                Footprint.ENTRY + (message instanceof AgentRequest.Post post ? Footprint.of(post.payload()) : 0);
        return obstacle(agent, message.sender(), footprint);
    }

    private @Nullable Answer obstacle(Resident agent, String sender, long footprint) {
        if (MailboxRoom.isFull(agent)) {
            return ClientRules.full(agent);
        } else if (FirstMessage.holdsBack(agent, "@" + sender)) {
            return new ServerAnswer.Refused(
                    Problem.OVERLOADED,
                    agent.name + " takes no other mail until the message that created it has arrived");
        } else if (!memory.admits(agent, "@" + sender, footprint)) {
            return memory.refusal("mail for " + agent.name);
        } else if (Backpressure.slows(agent, "@" + sender)) {
            return new ServerAnswer.Refused(
                    Problem.OVERLOADED,
                    agent.name + " passes this sender's mail on to an agent that is too slow for it");
        }
        return context.overloaded() ? new ServerAnswer.Refused(Problem.OVERLOADED, "its depot is overloaded") : null;
    }

    /** Whatever is final is left to the message itself, whose answer is committed. */
    private static Answer offered(Resident agent, AgentRequest.Offer offer) {
        OutsideLane lane = agent.outside.get(offer.sender());
        return lane != null
                        && lane.epoch() == offer.epoch()
                        && offer.number() > lane.last() + 1
                        && !agent.mailbox().closed()
                ? ClientRules.outOfOrder(lane)
                : new AgentAnswer.Wanted();
    }

    public void answer(Resident agent, Envelope envelope, Answer answer) {
        // A home keeps a copy of an envelope that has missed, and may send that too.
        desk.answer(
                ((Body.Query) envelope.body()).ticket(),
                envelope.missed() && answer instanceof ServerAnswer.Refused refusal
                        ? new AgentAnswer.CopyRefused(refusal)
                        : answer,
                router.placeOf(agent));
    }

    /** Answers a query now if it can be, and otherwise when it can. */
    public void await(Resident agent, Envelope envelope) {
        Body.Query query = (Body.Query) envelope.body();
        long ahead = query.op() instanceof AgentRequest.Look look ? look.ahead() : Long.MAX_VALUE;
        Waiter waiter = new Waiter(
                agent,
                envelope,
                query,
                agent.mailbox().taken() + Math.min(ahead, agent.mailbox().waiting()),
                agent.mailbox().lettersTaken() + Math.min(ahead, agent.mailbox().lettersWaiting()));
        if (!settle(agent, waiter)) {
            AgentSession stay = AgentSession.of(agent);
            if (stay.waiters == null) {
                stay.waiters = new Waiters(new ArrayList<>());
            }
            List<Waiter> waiters = ((Waiters) stay.waiters).list();
            // A repeat keeps the first call's place, or a read would never catch up with a busy mailbox.
            Ticket ticket = waiter.query().ticket();
            waiters.removeIf(other -> other.query().ticket().sameCall(ticket) && other.taken() > waiter.taken());
            if (waiters.stream().noneMatch(other -> other.query().ticket().sameCall(ticket))) {
                waiters.add(waiter);
            }
            if (ticket.repeat()) {
                answer(agent, envelope, new AgentAnswer.Pending());
            }
            if (waiters.size() > MAX_WAITERS) {
                waiters.removeFirst();
            }
        }
    }

    public static boolean concerns(Resident agent) {
        return AgentSession.of(agent).waiters != null;
    }

    @Override
    public boolean review(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (!(stay.waiters instanceof Waiters(List<Waiter> waiters))
                || !waiters.removeIf(waiter -> settle(agent, waiter))) {
            return false;
        }
        if (waiters.isEmpty()) {
            stay.waiters = null;
        }
        return true;
    }

    /** The end of recalled mail is no event, so such an agent is woken on every tick. */
    @Override
    public boolean polls(Resident agent) {
        return recalls.polls(agent);
    }

    /** Sends an agent's waiters after it. A read keeps its place in the mailbox. */
    public void follow(AgentSession ended) {
        if (!(ended.waiters instanceof Waiters(List<Waiter> waiters))) {
            return;
        }
        for (Waiter waiter : waiters) {
            Body.Query query = waiter.query();
            if (query.op() instanceof AgentRequest.Look look) {

                query = new Body.Query(query.ticket(), new AgentRequest.Look(look.view(), waiter.ahead()));
            }
            router.route(Envelope.of(waiter.envelope().to(), 0, query));
        }
    }

    /** Its caller may have lost its rights since another group let it in, and only this one knows the agent's region. */
    public @Nullable Answer denial(Resident agent, Body.Query query) {
        Identity caller = query.ticket().identity(query.op(), context.topology());
        return context.topology().revokes(caller)
                ? ServerAnswer.Refused.revoked(caller)
                : query.ticket().denial(query.op(), agent.name, lastHost(agent), context.topology());
    }

    /** An agent that has ended has no host, and its last reply belongs to the region in which it was given. */
    private static String lastHost(Resident agent) {
        return agent.host.isEmpty() && !agent.trail().isEmpty()
                ? agent.trail().getLast().host()
                : agent.host;
    }

    /** Says whether the wait is over. A grant may have gone meanwhile, or the agent have left its region. */
    private boolean settle(Resident agent, Waiter waiter) {
        if (context.mapLacksRevocation()) {
            // It may be this caller's, who goes on asking.
            return true;
        }
        Answer denial = denial(agent, waiter.query());
        if (denial != null && !(waiter.query().op() instanceof AgentRequest.Command)) {
            answer(agent, waiter.envelope(), denial);
            return true;
        }
        Answer answer = switch (waiter.query().op()) {
            case AgentRequest.Look look -> look(agent, look.view(), waiter);
            case AgentRequest.Match match ->
                new Criteria(match.query(), context.topology()).answerFor(agent, context.group());
            case AgentRequest.AwaitReply await -> reply(agent, await);
            case AgentRequest.ReadFailure read -> Diagnoses.failure(agent, read.id());
            case AgentRequest.Command order ->
                switch (order.verb()) {
                    case RETRY -> retried(agent, OrderEnd.of(agent, order, context.group()));
                    case RECALL, DISCARD ->
                        agent.outbox().awaitsRecall(order.argument()) ? null : new ServerAnswer.Done();
                    default -> moved(agent, OrderEnd.of(agent, order, context.group()));
                };
            case AgentRequest.Open _, AgentRequest.Numbered _, AgentRequest.Close _, AgentRequest.Ingest _ ->
                throw new IllegalStateException("these never wait: " + waiter.query());
        };
        if (denial != null && answer instanceof ServerAnswer.Refused failure) {
            // The order has acted, so it must not be called denied.
            answer = new ServerAnswer.Refused(
                    failure.problem(), "the order for " + agent.name + " failed, and you may no longer see why");
        }
        if (answer != null) {
            desk.answer(waiter.query().ticket(), answer, router.placeOf(agent));
        }
        return answer != null;
    }

    private @Nullable Answer look(Resident agent, AgentRequest.View view, Waiter waiter) {
        // However long its lanes take to be swept, so that no view shows an agent that another has called retired.
        if (agent.ended) {
            return ClientRules.retired(agent);
        }
        Location location = Census.location(agent, context.group());
        if (view == AgentRequest.View.SETTLED_STATE && waiter.waitsForMail()) {
            return agent.health.isPaused() ? paused(agent) : null;
        }
        return switch (view) {
            case LOCATION -> new AgentAnswer.Located(location);
            case INFO -> new AgentAnswer.Info(Census.describe(agent, context.group(), true));
            case LANES ->
                new AgentAnswer.OpenLanes(agent.outside.entrySet().stream()
                        .map(lane -> new OpenLane(lane.getKey(), lane.getValue().last()))
                        .toList());
            case SOURCES -> SourceRules.list(agent);
            case DIAGNOSIS -> new AgentAnswer.Diagnosed(Diagnoses.of(agent));
            case STATE, SETTLED_STATE -> copies.read(agent, location);
        };
    }

    private static @Nullable Answer reply(Resident agent, AgentRequest.AwaitReply await) {
        OutsideLane lane = agent.outside.get(await.sender());
        if (lane == null || lane.epoch() != await.epoch()) {
            return ClientRules.fenced(await.sender());
        }
        if (await.number() > lane.last()) {
            return new ServerAnswer.Refused(Problem.OUT_OF_ORDER, "number " + await.number() + " has not been saved");
        }
        OutsideLane.Slot slot = lane.slot(await.number());
        return switch (slot == null ? OutsideLane.Stage.FORGOTTEN : slot.stage()) {
            case WAITING -> agent.health.isPaused() ? paused(agent) : null;
            case HANDLED -> new AgentAnswer.Replied(Objects.requireNonNull(slot).reply());
            case SKIPPED ->
                new ServerAnswer.Refused(
                        Problem.SKIPPED, "an operator skipped number " + await.number() + ", so it took no effect");
            case REJECTED ->
                new ServerAnswer.Refused(
                        Problem.REJECTED,
                        agent.name + " rejected number " + await.number() + ": "
                                + new String(
                                        Objects.requireNonNull(Objects.requireNonNull(slot)
                                                        .reply())
                                                .bytes(),
                                        StandardCharsets.UTF_8));
            case FORGOTTEN -> ClientRules.tooOld(await.number());
        };
    }

    private static Answer paused(Resident agent) {
        return new ServerAnswer.Refused(
                Problem.CONFLICT, "saved mail waits for " + agent.name + " to be resumed: " + agent.health.reason());
    }

    private static @Nullable Answer retried(Resident agent, OrderEnd end) {
        return switch (end.status()) {
            case WAITS -> null;
            case DONE -> new ServerAnswer.Done();
            case OVERTAKEN -> new AgentAnswer.Overtaken();
            case FAILED ->
                new ServerAnswer.Refused(
                        Problem.CONFLICT,
                        agent.name
                                + (agent.health.isPaused()
                                        ? " is paused again: " + agent.health.reason()
                                        : " was paused again, and has been resumed since"));
        };
    }

    private static @Nullable Answer moved(Resident agent, OrderEnd end) {
        if (end.status() == OrderEnd.Status.WAITS) {
            return null;
        }
        return end.reached() != null
                ? new AgentAnswer.Located(end.reached())
                : new ServerAnswer.Refused(
                        Problem.CONFLICT,
                        agent.name + " is on " + agent.host + ": the move to " + end.host()
                                + " failed, or it has hopped on");
    }
}
