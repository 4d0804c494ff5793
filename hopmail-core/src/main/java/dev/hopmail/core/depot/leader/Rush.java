package dev.hopmail.core.depot.leader;

import dev.hopmail.core.depot.state.Resident;

/**
 * Says when a leader has a burst of work that agents are waiting for: just after it has taken over, and while crowds
 * leave or land because their hosts are down or draining. Work that can wait then mostly does.
 */
final class Rush {
    private static final int MANY_AGENTS = 20_000;
    private static final int TAKEOVER_TICKS = 150;
    private static final int MANY_MOVES_A_TICK = 32;
    private static final int MOVING_TICKS = 20;

    private int ticksLeft;
    private int moves;

    Rush(int agents) {
        ticksLeft = agents >= MANY_AGENTS ? TAKEOVER_TICKS : 0;
    }

    /** It has left or landed. That counts only if it is bound for a host that it did not choose. */
    void moved(Resident agent) {
        moves += agent.chosenHost.isEmpty() || agent.chosenHost.equals(agent.host) ? 0 : 1;
    }

    /** Says whether this tick is part of one. */
    boolean tick() {
        ticksLeft = Math.max(ticksLeft - 1, moves >= MANY_MOVES_A_TICK ? MOVING_TICKS : 0);
        moves = 0;
        return ticksLeft > 0;
    }
}
