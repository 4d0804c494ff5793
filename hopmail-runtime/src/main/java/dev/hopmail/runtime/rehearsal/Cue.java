package dev.hopmail.runtime.rehearsal;

import dev.hopmail.core.group.Duty;
import java.util.Map;

/** When a server rehearses, and when it stops. */
final class Cue {
    /** A leader's code is compiled once it has committed so many turns, however slowly. */
    static final long WARMING_TURNS = 200_000;

    static final long STARTING_HEAP_BYTES = 768 << 20;
    static final long LEAST_HEAP_BYTES = 384 << 20;
    /** Half of the stall for which a leader gives up its lead. */
    static final long MOST_STALL_NANOS = 10_000_000;

    static final long CALM_NANOS = 3_000_000_000L;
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
    private long turnsLed;
    private boolean busy;
    private long dueNanos;
    private long restNanos = FIRST_REST_NANOS;

    Cue(int busyTurnsPerSecond, Sight first) {
        this.busyTurnsPerSecond = busyTurnsPerSecond;
        last = first;
        dueNanos = first.nanos() + CALM_NANOS;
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
        busy = most * 1e9 >= (double) busyTurnsPerSecond * Math.max(1, now.nanos() - last.nanos());
        last = now;
        if (!busy || !objection(now).isEmpty() || now.freeHeapBytes() < STARTING_HEAP_BYTES) {
            putOff(now.nanos() + CALM_NANOS);
        }
        return !warmedByLeading() && now.nanos() - dueNanos >= 0;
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
    void gaveWay(long nanos) {
        putOff(nanos + restNanos);
        restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
    }

    boolean warmedByLeading() {
        return turnsLed >= WARMING_TURNS;
    }

    /** Whether one of its depots was busy at the last look. */
    boolean busy() {
        return busy;
    }
}
