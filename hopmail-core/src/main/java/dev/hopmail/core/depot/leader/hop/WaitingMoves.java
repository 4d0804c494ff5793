package dev.hopmail.core.depot.leader.hop;

import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.uplink.Action;
import java.util.ArrayDeque;
import java.util.PriorityQueue;

/**
 * The order in which agents are moved: the one whose work has waited longest, then those whose timers fall due soonest, and
 * last those with nothing to do. An agent may be listed twice, so the caller checks whether it still has to move.
 */
final class WaitingMoves {
    /** An agent is moved about this long before its timer falls due, so that the timer is not late. */
    private static final long LEAD_MICROS = 300_000;

    private static final int LARGE_BYTES = 4 << 20;
    private static final long NEVER = Long.MAX_VALUE;

    private record Wanted(Resident agent, long micros, long number) implements Comparable<Wanted> {
        @Override
        public int compareTo(Wanted other) {
            return micros != other.micros ? Long.compare(micros, other.micros) : Long.compare(number, other.number);
        }
    }

    private final PriorityQueue<Wanted> wanted = new PriorityQueue<>();
    private final ArrayDeque<Resident> idle = new ArrayDeque<>();
    private long added;

    void add(Resident agent, long nowMicros) {
        long micros = workSince(agent, nowMicros);
        if (micros == NEVER) {
            idle.add(agent);
        } else {
            wanted.add(new Wanted(agent, micros, added++));
        }
    }

    /** For one that had nowhere to go. It waits behind all that have work now, so that it holds none of them up. */
    void putBack(Resident agent, long nowMicros) {
        if (workSince(agent, nowMicros) <= nowMicros + LEAD_MICROS) {
            wanted.add(new Wanted(agent, nowMicros + LEAD_MICROS, added++));
        } else {
            idle.add(agent);
        }
    }

    private static long workSince(Resident agent, long nowMicros) {
        if (agent.stateAndMailFootprint() > LARGE_BYTES) {
            // Large agents are longest on their way.
            return Long.MIN_VALUE;
        }
        Action.SetTimer timer = agent.memory().nextTimer();
        long timerMicros = timer == null ? NEVER : timer.dueMicros();
        if (agent.atRest()) {
            return timerMicros;
        }
        long mailMicros =
                agent.mailbox().size() == 0 ? nowMicros : agent.mailbox().oldestMicros();
        return Math.min(timerMicros, Math.min(mailMicros, nowMicros));
    }

    /** Whether the next one has work, or is about to have. */
    boolean nextHasWork(long nowMicros) {
        return !wanted.isEmpty() && wanted.element().micros() <= nowMicros + LEAD_MICROS;
    }

    Resident remove() {
        return wanted.isEmpty() ? idle.remove() : wanted.remove().agent();
    }

    int size() {
        return wanted.size() + idle.size();
    }

    void clear() {
        wanted.clear();
        idle.clear();
    }
}
