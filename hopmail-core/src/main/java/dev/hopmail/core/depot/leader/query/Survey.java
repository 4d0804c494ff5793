package dev.hopmail.core.depot.leader.query;

import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Resident;

/**
 * Knows a depot's outstanding agents without a walk of its own. It is shown each agent that the sweeper visits anyway,
 * and each that may have an alert. So in a large depot it may miss one for a round of the sweeper, but its figures are current.
 */
public final class Survey {
    private static final int NAMED = 3;

    final Ranking largest = new Ranking(NAMED, Resident::footprint);

    public void see(Resident agent) {
        largest.offer(agent);
    }

    /** A depot that fits one slice need not wait for the sweeper. */
    void seeAllIfFew(DepotState state) {
        if (state.agents().size() <= AgentScan.SLICE) {
            state.agents().forEach(this::see);
        }
    }
}
