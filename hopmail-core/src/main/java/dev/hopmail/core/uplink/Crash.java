package dev.hopmail.core.uplink;

import org.jspecify.annotations.Nullable;

/**
 * What an agent was doing when a host's process ended itself, as by halting or running out of heap.
 *
 * @param boot that process's
 * @param micros when that work began, or 0 if that was below {@link #LEVEL}, where the loss itself was counted
 * @param input what its handler was running on, if one was
 * @param othersHandler another agent's was running. Also if this one ran under {@link Caution#APART} for a large share of the time
 * @param singledOut its handler ran under {@link Caution#ALONE}
 * @param attempt a connector had one of its commands or reads
 * @param othersAttempt a connector had another agent's, unless this handler ran apart for a small share of the time
 * @param canary the id of the one that was in force, or 0
 */
public record Crash(
        long boot,
        long micros,
        @Nullable Input input,
        boolean othersHandler,
        boolean singledOut,
        boolean attempt,
        boolean othersAttempt,
        long canary) {
    public static final int LEVEL = 7;

    /** Whether its handler was running, and nothing for another agent. */
    public boolean onlyHandler() {
        return input != null && !othersHandler && !othersAttempt;
    }
}
