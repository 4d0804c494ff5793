package dev.hopmail.runtime.rehearsal;

import dev.hopmail.core.group.Duty;
import java.util.Map;

/** When a server rehearses, and when it stops. */
final class Cue {
    /** A leader's code is compiled once it has committed so many turns, however slowly. */
    static final long WARMING_TURNS = 100_000;

    static final long STARTING_HEAP_BYTES = 768 << 20;
    static final long LEAST_HEAP_BYTES = 384 << 20;
    /** The stall for which a leader gives up its lead. The compilers that a rehearsal sets to work often cause half as much. */
    static final long MOST_STALL_NANOS = 20_000_000;

    static final long CALM_NANOS = 3_000_000_000L;
    static final long LONGEST_DRAIN_NANOS = 30_000_000_000L;
    /** A backlog takes about twice as long to work off as it took to build up. */
    private static final int DRAIN_TO_OUTAGE = 3;

    static final long FIRST_REST_NANOS = 2_000_000_000L;
    private static final long LONGEST_REST_NANOS = 600_000_000_000L;

    /**
     * The real server at one moment.
     *
     * @param depots its members of depots, by group
     * @param settled as {@link Duty#settled}, for every member of any kind
     * @param stallNanos how long work waits for a core
     */
    record Sight(long nanos, Map<Integer, Duty> depots, boolean settled, long stallNanos, long freeHeapBytes) {}

    private final int busyTurnsPerSecond;
    private Sight last;
    private long settledNanos;
    private long turnsLed;
    private long dueNanos;
    private long restNanos = FIRST_REST_NANOS;

    Cue(int busyTurnsPerSecond, long startedNanos) {
        this.busyTurnsPerSecond = busyTurnsPerSecond;
        last = new Sight(startedNanos, Map.of(), false, 0, 0);
        settledNanos = startedNanos;
        dueNanos = startedNanos;
    }

    /** Takes a look from between rehearsals, and says whether one should begin. */
    boolean begins(Sight now) {
        long most = 0;
        for (Map.Entry<Integer, Duty> depot : now.depots().entrySet()) {
            Duty duty = depot.getValue();
            Duty before = last.depots().getOrDefault(depot.getKey(), duty);
            long turns = Math.max(0, duty.turns() - before.turns());
            turnsLed += duty.leads() && before.leads() ? turns : 0;
            most = Math.max(most, turns);
        }
        boolean busy = most * 1e9 >= (double) busyTurnsPerSecond * Math.max(1, now.nanos() - last.nanos());
        if (!busy || !objection(now).isEmpty() || now.freeHeapBytes() < STARTING_HEAP_BYTES) {
            putOff(now.nanos() + CALM_NANOS);
        }
        // A cluster that has just been founded has no backlog.
        if (now.settled() && !last.settled() && now.depots().values().stream().anyMatch(duty -> duty.turns() > 0)) {
            putOff(now.nanos() + Math.min(DRAIN_TO_OUTAGE * (now.nanos() - settledNanos), LONGEST_DRAIN_NANOS));
        }
        settledNanos = now.settled() ? now.nanos() : settledNanos;
        last = now;
        return !warm() && now.nanos() - dueNanos >= 0;
    }

    private void putOff(long until) {
        dueNanos += Math.max(0, until - dueNanos);
    }

    /** Why no rehearsal may run, or empty. */
    static String objection(Sight now) {
        if (now.depots().values().stream().anyMatch(Duty::leads)) {
            return "it leads a depot";
        } else if (!now.settled()) {
            return "one of its groups is recovering";
        } else if (now.stallNanos() > MOST_STALL_NANOS) {
            return "it is short of CPU";
        }
        return now.freeHeapBytes() < LEAST_HEAP_BYTES ? "it is short of heap" : "";
    }

    /** A rehearsal may itself be what the server cannot bear, so each that stops doubles the wait for the next. */
    void gaveWay(long nanos, long turns) {
        turnsLed += turns;
        settledNanos = nanos;
        putOff(nanos + restNanos);
        restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
    }

    void rehearsed() {
        turnsLed = WARMING_TURNS;
    }

    /** That lasts as long as the process. */
    boolean warm() {
        return turnsLed >= WARMING_TURNS;
    }
}
