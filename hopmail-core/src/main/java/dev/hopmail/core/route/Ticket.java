package dev.hopmail.core.route;

import dev.hopmail.core.call.Access;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.Identity;
import org.jspecify.annotations.Nullable;

/**
 * The way back to a client: the group whose leader it called, its link there, and its call.
 *
 * @param granted the caller, if it relies on a grant. Whoever commits the request then checks that again
 */
public record Ticket(
        int group,
        long session,
        long call,
        String caller,
        @Since(8) @Nullable Identity granted) {
    public Ticket(int group, long session, long call, String caller) {
        this(group, session, call, caller, null);
    }

    /** Null if its caller may ask that of that agent on that host. */
    public ServerAnswer.@Nullable Refused denial(AgentRequest.Op op, String agent, String host, Topology topology) {
        return granted == null ? null : Access.refusal(granted, op.need(agent, host), topology);
    }

    /** A client negates the id of a call that it asks after. */
    public boolean repeat() {
        return call < 0;
    }

    /** Who called with that request. A host makes only one kind, and no client of its name may. */
    public Identity identity(AgentRequest.Op op, Topology topology) {
        boolean host =
                op instanceof AgentRequest.Ingest && (topology.host(caller) != null || topology.removedHost(caller));
        return new Identity(host ? Identity.Role.HOST : Identity.Role.SEND, caller);
    }

    public boolean sameCall(Ticket other) {
        return group == other.group && session == other.session && Math.abs(call) == Math.abs(other.call);
    }
}
