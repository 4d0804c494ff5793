package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Env;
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
    private static final long POLL_NANOS_PER_MOVE = 2_000;
    /** A move that takes longer waits for something else than a queue, such as a dead depot or a slow handler. */
    private static final long LONGEST_MOVE_NANOS = 500_000_000;

    /** No move through two logs takes less, so a smaller window than this asks for could never keep the schedule. */
    private static final long QUICKEST_MOVE_NANOS = 10_000_000;

    private static final int MISSES_AT_ONCE = 32;
    private static final int BYTES_PER_MOVE = 32 << 10;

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
    private final WaitingMoves waiting = new WaitingMoves();
    private final List<UnderWay> underWay = new ArrayList<>();
    private MoveWindow window;
    private MoveWindow lateWindow;
    private long used;
    // The schedule of the present spell of work: the most that have waited, and how many of them should have begun and
    // have not.
    private int mostWaiting;
    private double overdue;
    private long advancedAt;
    private boolean polling;
    private boolean stopped;

    MoveQueue(GroupContext<?> context, MovePace pace, Predicate<Resident> mustMove, Mover mover) {
        this.context = context;
        this.env = context.env();
        this.pace = pace;
        this.window = new MoveWindow(pace, env.nanos());
        this.lateWindow = new MoveWindow(pace.whenLate(), env.nanos());
        this.mustMove = mustMove;
        this.mover = mover;
    }

    boolean isEmpty() {
        return waiting.size() == 0;
    }

    /** Replaces those that wait. One that cannot move while no other is under way is dropped, to be offered again. */
    void offer(List<Resident> agents) {
        if (isEmpty() && underWay.isEmpty()) {
            window = new MoveWindow(pace, env.nanos());
            lateWindow = new MoveWindow(pace.whenLate(), env.nanos());
            mostWaiting = 0;
            overdue = 0;
            advancedAt = env.nanos();
        }
        waiting.clear();
        agents.forEach(this::add);
    }

    /** Adds one to those that wait. If it waits already, it takes the place that its work gives it now. */
    void add(Resident agent) {
        waiting.add(agent, env.micros());
        mostWaiting = Math.max(mostWaiting, waiting.size());
    }

    void tick() {
        window.review(env.nanos(), mostMoves());
        lateWindow.review(env.nanos(), mostMoves());
        if (!polling) {
            advance();
        }
    }

    /** Beyond what the other depots grant, the rest would all go to this district's hosts. */
    private int mostMoves() {
        return Grant.FORCED_PARCELS
                * 3
                / 4
                * Math.clamp(context.topology().depots().size() - 1L, 1, 5);
    }

    void stop() {
        stopped = true;
    }

    private void advance() {
        if (stopped) {
            return;
        }
        long now = env.nanos();
        underWay.removeIf(each -> ends(each, now));
        overdue += (double) mostWaiting * (now - advancedAt) / pace.scheduleNanos();
        advancedAt = now;
        long micros = env.micros();
        List<Resident> missed = new ArrayList<>();
        while (hasRoom(micros) && missed.size() < MISSES_AT_ONCE && !isEmpty()) {
            Resident agent = waiting.remove();
            if (agent.session != null && !AgentSession.of(agent).leaving && mustMove.test(agent)) {
                Destinations.Move move = mover.begin(agent);
                if (move == null) {
                    missed.add(agent);
                } else {
                    long weight = Math.min(1 + agent.footprint() / BYTES_PER_MOVE, pace.whenLate().leastMoves / 2);
                    underWay.add(new UnderWay(move, weight, now));
                    overdue--;
                    used += weight;
                }
            }
        }
        if (!underWay.isEmpty()) {
            // The end of those moves may make room for them.
            missed.forEach(agent -> waiting.putBack(agent, micros));
        }
        window.used(used);
        lateWindow.used(used);
        polling = !underWay.isEmpty();
        if (polling) {
            env.schedule(Math.max(POLL_NANOS, POLL_NANOS_PER_MOVE * underWay.size()), this::advance);
        }
    }

    private boolean hasRoom(long micros) {
        long leastForSchedule = mostWaiting * QUICKEST_MOVE_NANOS / pace.scheduleNanos();
        boolean late = overdue >= 1 || (pace == MovePace.IDLE_RESCUE && waiting.nextHasWork(micros));
        return used < window.size() || (late && used < Math.max(leastForSchedule, lateWindow.size()));
    }

    private boolean ends(UnderWay each, long now) {
        long nanos = now - each.startNanos;
        if (each.move.arrived()) {
            window.arrivedAfter(nanos);
            lateWindow.arrivedAfter(nanos);
        } else if (nanos < LONGEST_MOVE_NANOS) {
            return false;
        }
        each.move.forget();
        used -= each.weight;
        return true;
    }
}
