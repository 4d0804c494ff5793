package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.Resident;

/** What the leader knows of one agent's hops. */
final class HopState implements AgentSession.Part {
    final HopDelay delay = new HopDelay();

    /** Whether its home has acknowledged an incarnation of this stay. */
    boolean homeKnows;

    /** See {@link HopWaits}. */
    boolean hostAwaitsWord;

    static HopState of(Resident agent) {
        AgentSession stay = AgentSession.of(agent);
        if (stay.hop == null) {
            stay.hop = new HopState();
        }
        return (HopState) stay.hop;
    }
}
