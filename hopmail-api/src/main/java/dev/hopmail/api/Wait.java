package dev.hopmail.api;

/**
 * A question, command or read whose answer has yet to be given a {@link Step}. Before its handler returns, call {@code then}
 * once, or pass it to {@link Turn#all}. Otherwise the turn fails.
 */
@NeedsLevel(8)
public interface Wait {
    /**
     * Names the step that gets the answer. It runs exactly once, in a later turn, on whichever host has the agent then.
     *
     * @throws IllegalArgumentException if the agent has no such step, or its parameters do not fit
     */
    void then(String step);

    /** The same for a step with a third parameter, which gets that value. It is stored as state is. */
    void then(String step, Object context);
}
