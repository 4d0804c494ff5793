package dev.hopmail.core.node;

/** Watches the protocol from inside, for traces, fault tests and the simulator's checkers. Called on nodes' threads. */
public interface Observer {
    Observer NONE = new Observer() {};

    /** The steps of a hop, in order. One inside a district has only the first two and the last two. */
    enum HopStep {
        /** The source's leader has the request and has not proposed it. */
        REQUESTED,
        /** The source has committed it, and has told nobody. */
        COMMITTED,
        /** The target's leader has the parcel's first piece, and has not proposed it. */
        PARCEL_PARTLY_SENT,
        /** The target has committed the parcel and has not acknowledged it. */
        PARCEL_COMMITTED,
        /** The new host is about to be sent the agent. */
        BEFORE_LOAD,
        BEFORE_HOME_TOLD
    }

    /** A hop that an agent or an operator asked for. The incarnation is the one that it starts. */
    record Hop(String agent, long incarnation, String fromHost, int fromDepot, String toHost, int toDepot) {}

    /** Called by a depot's leader. A fault test blocks here while it strikes. */
    default void hopReached(HopStep step, Hop hop) {}

    /**
     * A turn has committed. Called by whichever member leads as it applies the turn, before anyone else can learn of
     * the commit: at least once for every turn, and again if a later leader applies it too.
     *
     * @param turn counts the agent's turns from 1, across incarnations
     * @param note what the handler attached, or empty
     */
    default void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {}

    /**
     * An agent has been created on that host, or an operator's move to it has taken effect. Called as {@link
     * #turnCommitted} is.
     *
     * @param turns how many the agent has had
     * @param micros the time of the log entry, by which a repeat is known
     */
    default void placed(String agent, long turns, long micros, String host) {}
}
