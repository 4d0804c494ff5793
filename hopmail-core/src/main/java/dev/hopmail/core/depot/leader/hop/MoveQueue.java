package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.DelayWindow;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Env;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves agents that did not ask to, as fast as their receivers take them. A window bounds the moves under way, and
 * follows the time that one takes, so they never build a long queue in front of mail. See journal/drain-pace.md.
 */
final class MoveQueue {
    private static final long POLL_NANOS = 2_000_000;
    /** A move that takes longer waits for something else than a queue, such as a dead depot or a slow handler. */
    private static final long LONGEST_MOVE_NANOS = 500_000_000;

    private static final int MISSES_AT_ONCE = 32;
    private static final int BYTES_PER_MOVE = 32 << 10;
    private static final int LARGE_BYTES = 4 << 20;

    /** Begins one agent's move. */
    interface Mover {
        /** Null if it has nowhere to go just now. */
        Destinations.@Nullable Move begin(Resident agent);
    }

    private record UnderWay(Destinations.Move move, long weight, long startNanos) {}

    private final GroupContext<?> context;
    private final Env env;
    private final MovePace pace;
    private final Predicate<Resident> mustMove;
    private final Mover mover;
    private final ArrayDeque<Resident> waiting = new ArrayDeque<>();
    private final List<UnderWay> underWay = new ArrayList<>();
    private DelayWindow window;
    private long sampledAt;
    private long used;
    private long delaysNanos;
    private int delays;
    private boolean polling;
    private boolean stopped;

    MoveQueue(GroupContext<?> context, MovePace pace, Predicate<Resident> mustMove, Mover mover) {
        this.context = context;
        this.env = context.env();
        this.pace = pace;
        this.window = pace.newWindow(env.nanos());
        this.mustMove = mustMove;
        this.mover = mover;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Replaces those that wait. One that cannot move when its turn comes is dropped, to be offered again. */
    void offer(List<Resident> agents) {
        if (waiting.isEmpty() && underWay.isEmpty()) {
            window = pace.newWindow(env.nanos());
            sampledAt = env.nanos();
            delaysNanos = 0;
            delays = 0;
        }
        waiting.clear();
        for (Resident agent : agents) {
            // Large agents are longest on their way.
            if (agent.footprint() > LARGE_BYTES) {
                waiting.addFirst(agent);
            } else {
                waiting.addLast(agent);
            }
        }
    }

    void tick() {
        // The mean, since the quickest receiver says nothing of the others.
        if (delays >= pace.leastMoves / 2 && env.nanos() - sampledAt >= pace.sampleNanos) {
            sampledAt = env.nanos();
            window.sample(delaysNanos / delays);
            window.review(env.nanos(), pace.leastMoves, mostMoves());
            delaysNanos = 0;
            delays = 0;
        }
        if (!polling) {
            advance();
        }
    }

    /** Beyond what the other depots grant, the rest would all go to this district's hosts. */
    private int mostMoves() {
        return Grant.PARCELS * Math.clamp(context.topology().depots().size() - 1L, 2, 16);
    }

    void stop() {
        stopped = true;
    }

    private void advance() {
        if (stopped) {
            return;
        }
        underWay.removeIf(this::ends);
        int misses = 0;
        while (used < window.size() && misses < MISSES_AT_ONCE && !waiting.isEmpty()) {
            Resident agent = waiting.remove();
            if (agent.session != null && !AgentSession.of(agent).leaving && mustMove.test(agent)) {
                Destinations.Move move = mover.begin(agent);
                if (move == null) {
                    misses++;
                } else {
                    long weight = Math.min(1 + agent.footprint() / BYTES_PER_MOVE, pace.leastMoves / 2);
                    underWay.add(new UnderWay(move, weight, env.nanos()));
                    used += weight;
                }
            }
        }
        window.used(used);
        polling = !underWay.isEmpty();
        if (polling) {
            env.schedule(POLL_NANOS, this::advance);
        }
    }

    private boolean ends(UnderWay each) {
        long nanos = env.nanos() - each.startNanos;
        if (each.move.arrived()) {
            delaysNanos += nanos;
            delays++;
        } else if (nanos < LONGEST_MOVE_NANOS) {
            return false;
        }
        each.move.forget();
        used -= each.weight;
        return true;
    }
}
