package dev.hopmail.core.route;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.SourceWaits;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where clients' requests enter a leader, and where their answers leave it. */
public final class Desk {
    private static final int SMALL_REPLY_BYTES = 4 << 10;

    private static final class Session {
        final long number;
        long lastCall;

        Session(long number) {
            this.number = number;
        }
    }

    private final GroupContext<?> context;
    // Random, so that an answer meant for an earlier leader's client reaches nobody.
    private final Map<Link, Session> sessions = new LinkedHashMap<>();
    private final Map<Long, Link> links = new HashMap<>();

    public Desk(GroupContext<?> context) {
        this.context = context;
    }

    /** Checks a request and wraps it, or refuses it and gives null. */
    public @Nullable Envelope admit(Link link, long id, Identity caller, AgentRequest.ToAgent request) {
        ServerAnswer.Refused refusal = refusal(caller, request);
        if (refusal != null) {
            // Of the refusals here, only that of an undeclared source is a conflict, and its records wait for a new
            // program.
            if (refusal.problem() == Problem.CONFLICT && request.op() instanceof AgentRequest.Ingest ingest) {
                context.sourceWaits().refused(new SourceWaits.Line(ingest.source(), request.agent()), refusal);
            }
            link.send(CallFrame.Return.of(id, refusal));
            return null;
        }
        Ticket ticket = ticket(link, id, caller);
        AgentRequest.Op op = request.op();
        if (caller.isClient() && !caller.has(op.right())) {
            Identity granted = context.topology().map().rules().essence(caller);
            ticket = new Ticket(ticket.group(), ticket.session(), id, caller.name(), granted);
        }
        if (op instanceof AgentRequest.Ingest ingest) {

            op = ingest.by(caller);
            context.sourceWaits().asked(ticket.session(), id, new SourceWaits.Line(ingest.source(), request.agent()));
        }
        return Envelope.of(request.agent(), request.seek(), new Body.Query(ticket, op));
    }

    private ServerAnswer.@Nullable Refused refusal(Identity caller, AgentRequest.ToAgent request) {
        try {
            Limits.checkName("an agent's", request.agent());
            if (request.op() instanceof AgentRequest.Ingest ingest) {
                return SourceChecks.refusal(caller, ingest, context.env().eras().own(), context.topology());
            }
            if (request.op() instanceof AgentRequest.LaneOp op) {
                if (!caller.owns(Limits.checkName("a sender's", op.sender()))) {
                    return new ServerAnswer.Refused(
                            Problem.DENIED,
                            "%1$s may send as %1$s or %1$s/NAME, not as %2$s".formatted(caller.name(), op.sender()));
                }
            }
            if (request.op() instanceof AgentRequest.Post post) {
                Limits.checkSize(post.payload());
                if (post.number() < 1) {
                    throw new IllegalArgumentException("a lane's numbers start at 1, not " + post.number());
                }
                Causes.checkTraceparent(post.traceparent());
            }
            return null;
        } catch (IllegalArgumentException e) {
            return new ServerAnswer.Refused(Problem.INVALID, String.valueOf(e.getMessage()));
        }
    }

    public Ticket ticket(Link link, long id, Identity caller) {
        Session session = sessions.computeIfAbsent(link, _ -> {
            long drawn = context.env().random().nextLong();
            links.put(drawn, link);
            return new Session(drawn);
        });
        session.lastCall = id;
        return new Ticket(context.group(), session.number, id, caller.name());
    }

    public void answer(Ticket ticket, Answer answer, Place place) {
        RouteFrame.Relay relay = new RouteFrame.Relay(
                ticket.session(), new CallFrame.Return(ticket.call(), answer, place.depot(), place.incarnation()));
        if (ticket.group() == context.group()) {
            relay(relay);
        } else if (!mustWaitForRoom(answer) || context.hasRoom(ticket.group())) {
            context.send(ticket.group(), relay);
        }
    }

    public void refuse(Ticket ticket, Problem problem, String detail) {
        answer(ticket, new ServerAnswer.Refused(problem, detail), Place.UNKNOWN);
    }

    /** For a member that does not lead: answers a request that another group has passed on, if no leader ever will. */
    public static void refuseIfHalted(GroupContext<?> context, Frame frame) {
        ServerAnswer.Refused refusal = context.haltRefusal();
        if (refusal != null && frame instanceof Envelope envelope && envelope.body() instanceof Body.Query query) {
            new Desk(context).answer(query.ticket(), refusal, Place.UNKNOWN);
        }
    }

    public void relay(RouteFrame.Relay relay) {
        context.sourceWaits()
                .answered(relay.session(), relay.answer().id(), relay.answer().answer());
        Link link = links.get(relay.session());
        if (link != null
                && (!mustWaitForRoom(relay.answer().answer())
                        || link.backlogBytes() <= Link.MOST_UNREAD_ANSWER_BYTES)) {
            link.send(relay.answer());
        }
    }

    /** Many reads may be let in before the first is answered, each for megabytes. Their callers ask again. */
    private static boolean mustWaitForRoom(Answer answer) {
        return switch (answer) {
            case AgentAnswer.State _, AgentAnswer.Diagnosed _, AgentAnswer.Failed _, AgentAnswer.OpenLanes _ -> true;
            case AgentAnswer.Info info -> !info.info().effects().isEmpty();
            case AgentAnswer.Replied(Payload reply) -> reply != null && reply.bytes().length > SMALL_REPLY_BYTES;
            default -> false;
        };
    }

    public void askClientsAgain() {
        sessions.forEach((link, session) -> link.send(new CallFrame.AskAgain(session.lastCall)));
    }

    public void closed(Link link) {
        Session session = sessions.remove(link);
        if (session != null) {
            links.remove(session.number);
        }
    }
}
