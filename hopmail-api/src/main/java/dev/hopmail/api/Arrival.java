package dev.hopmail.api;

/**
 * Why an agent is on a new host.
 *
 * @param from the last host, or empty for a new agent
 */
public record Arrival(Cause cause, String from) {
    /** The order is part of the disk and wire formats. */
    public enum Cause {
        CREATED,
        /** The agent or an operator asked for this host. */
        HOPPED,
        /** The host asked for was gone by the time the agent got there. */
        DIVERTED,
        /** The last host was drained, or the agent was sent back to the host that it chose, after an outage. */
        DRAINED,
        /** The last host failed. */
        RECOVERED
    }
}
