package dev.hopmail.core.route;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;

/** The way back to a client: the group whose leader it called, its link there, and its call. */
public record Ticket(int group, long session, long call, String caller) {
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
