package dev.hopmail.client;

/**
 * How a canary deploy stands, or how it ended.
 *
 * @param version the candidate bundle's
 * @param share the percentage of its present or last step
 * @param detail what it waits for, or why it ended
 */
public record CanaryStatus(long id, long version, CanaryPlan plan, State state, int share, String detail) {
    /** The order is part of the disk format. */
    public enum State {
        RUNNING,
        PROMOTED,
        WITHDRAWN
    }

    public boolean running() {
        return state == State.RUNNING;
    }

    /** The same deploy at a later time. */
    public CanaryStatus then(State next, int nextShare, String why) {
        return new CanaryStatus(id, version, plan, next, nextShare, why);
    }
}
