package dev.hopmail.runtime.server;

import dev.hopmail.runtime.Cores;
import java.util.Map;

/** Whether a process is short of cores, judged by how long its threads wait for one. */
final class Crowding {
    // Far apart, since giving up reserved cores itself shortens the waits.
    private static final double CROWDED = 0.7;
    private static final double ROOMY = 0.3;
    // A nearly idle process loses little by waiting.
    private static final double LEAST_CORES = 1.5;
    private static final double SMOOTHING_NANOS = 1.5e9;

    private Map<Integer, Cores.Time> before = Map.of();
    private long sampledAt;
    private double running;
    private double waiting;
    private boolean crowded;

    Crowding(long nanos) {
        sampledAt = nanos;
    }

    /** Takes each thread's times so far. */
    boolean review(Map<Integer, Cores.Time> threads, long nanos) {
        double kept = Math.exp((sampledAt - nanos) / SMOOTHING_NANOS);
        double weight = (1 - kept) / Math.max(1, nanos - sampledAt);
        running *= kept;
        waiting *= kept;
        threads.forEach((thread, time) -> {
            Cores.Time earlier = before.getOrDefault(thread, time);
            // A new thread may have an ended one's number.
            running += weight * Math.max(0, time.runningNanos() - earlier.runningNanos());
            waiting += weight * Math.max(0, time.waitingNanos() - earlier.waitingNanos());
        });
        before = threads;
        sampledAt = nanos;
        crowded = waiting > Math.max(running, LEAST_CORES) * (crowded ? ROOMY : CROWDED);
        return crowded;
    }
}
