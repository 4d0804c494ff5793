package dev.hopmail.core.route;

/** The way back to a client: the group whose leader it called, its link there, and its call. */
public record Ticket(int group, long session, long call, String caller) {
    /** A client negates the id of a call that it asks after. */
    public boolean repeat() {
        return call < 0;
    }

    public boolean sameCall(Ticket other) {
        return group == other.group && session == other.session && Math.abs(call) == Math.abs(other.call);
    }
}
