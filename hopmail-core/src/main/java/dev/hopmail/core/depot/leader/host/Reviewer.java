package dev.hopmail.core.depot.leader.host;

import dev.hopmail.core.depot.state.Resident;

/** A part of the leader that has work to do for some agents, and is told to look again whenever one of them has changed. */
public interface Reviewer {
    /** Does whatever the agent's present state calls for, and says whether there was anything. */
    boolean review(Resident agent);

    /** Whether it will look at the agent again with no event, as it must if time, the map or another depot matters. */
    boolean polls(Resident agent);
}
