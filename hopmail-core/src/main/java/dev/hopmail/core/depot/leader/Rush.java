package dev.hopmail.core.depot.leader;

import dev.hopmail.api.Arrival;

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

    /** An agent has left or landed. */
    void moved(Arrival.Cause cause) {
        moves += cause == Arrival.Cause.RECOVERED || cause == Arrival.Cause.DRAINED ? 1 : 0;
    }

    /** Says whether this tick is part of one. */
    boolean tick() {
        ticksLeft = Math.max(ticksLeft - 1, moves >= MANY_MOVES_A_TICK ? MOVING_TICKS : 0);
        moves = 0;
        return ticksLeft > 0;
    }
}
