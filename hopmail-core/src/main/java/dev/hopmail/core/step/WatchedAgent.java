package dev.hopmail.core.step;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Turn;

/** An agent that wraps another to see its handlers fail, as the test kit's do. Its steps are those of the agent inside. */
public interface WatchedAgent extends Agent {
    Agent inside();

    /** Hears of a failure outside the handlers of {@link Agent}, as in a step. */
    void failed(Turn turn, Throwable thrown);
}
