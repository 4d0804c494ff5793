package dev.hopmail.core.host;

import dev.hopmail.api.Agent;

/** The agent classes that a host can run. */
public interface Code {
    /** Makes that bundle current, fetching it if need be, then calls {@code ready} from any thread. 0 is no bundle. */
    void require(long bundle, Runnable ready);

    /** Whether it could switch to that bundle at once. If not, it begins to fetch it. */
    default boolean prefetch(long bundle) {
        return true;
    }

    /** The current bundle. When it changes, each agent gets a new instance before its next turn. */
    long bundle();

    /** A new instance from the current bundle or the built-in types. Throws if there is no such type. */
    Agent instantiate(String type);

    /** The same from a bundle that {@link #prefetch} has found at hand, or from the current one if that has gone since. */
    default Agent instantiate(String type, long bundle) {
        return instantiate(type);
    }

    /** Drops every bundle, since a new era may give their numbers to other code. */
    default void forget() {}

    /** Readies this thread for that instance's handler, until {@link #leave}. */
    default void enter(Agent instance) {}

    /** Undoes what {@link #instantiate} and {@link #enter} did to this thread. */
    default void leave() {}

    /** Hears that this agent's handler still runs long after it was interrupted. Only a restart frees its thread. */
    default void runaway(String agent) {}
}
