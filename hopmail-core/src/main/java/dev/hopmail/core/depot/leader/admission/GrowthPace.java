package dev.hopmail.core.depot.leader.admission;

import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.Headroom;

/**
 * Keeps the depots of one server from all taking the same room at the same moment, since each hears of the others' growth a little
 * late. At once, a depot may take only its part of what is left. For more it waits, each depot one step longer than the one before,
 * and then has it reserved.
 */
final class GrowthPace {
    /** Ample for word of growth to go round. */
    private static final long STEP_NANOS = 200_000_000;

    private final GroupContext<?> context;
    private long stepAt;
    private long withheld;
    private int depots = 1;
    private int rank;

    GrowthPace(GroupContext<?> context) {
        this.context = context;
        this.stepAt = context.env().nanos();
    }

    void tick() {
        long now = context.env().nanos();
        if (now - stepAt < 0) {
            return;
        }
        stepAt = now + STEP_NANOS;
        Headroom headroom = context.headroom();
        depots = 1;
        rank = 1;
        for (int depot : context.topology().depots()) {
            if (depot != context.group() && context.topology().members(depot).contains(headroom.tightestServer())) {
                depots++;
                rank += depot < context.group() ? 1 : 0;
            }
        }
        withheld = Math.max(0, headroom.spare() - headroom.left() / depots);
    }

    /** How many may be growing as fast as this one, unheard of. */
    int depots() {
        return depots;
    }

    /** The spare memory that a turn may have only once it has waited. */
    long withheld() {
        return withheld;
    }

    /** When a wait that begins now ends. */
    long waitEndNanos() {
        return context.env().nanos() + rank * STEP_NANOS;
    }
}
