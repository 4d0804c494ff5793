package dev.hopmail.core.uplink;

import dev.hopmail.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * What an agent was doing when a host's process ended itself, as by halting or running out of heap.
 *
 * @param boot that process's
 * @param micros when that work began, or 0 if that was below {@link #LEVEL}, where the loss itself was counted
 * @param input what its handler was running on, if one was
 * @param othersHandler another agent's was running
 * @param singledOut its handler ran under {@link Caution#ALONE}
 * @param attempt a connector had one of its commands or reads
 * @param othersAttempt a connector had another agent's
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
        long canary,
        @Since(9) Share share) {
    public static final int LEVEL = 7;

    /** How much of its host's time the turns of an agent had taken, while it ran under {@link Caution#APART}. */
    public enum Share {
        UNMEASURED,
        /** A crash with another cause could well have come in one. */
        LARGE,
        SMALL
    }

    /** Whether it is evidence against the agent's handlers. */
    public boolean pointsAtHandler() {
        return share == Share.UNMEASURED ? onlyHandler() : input != null && share == Share.SMALL && !othersHandler;
    }

    /** Whether its handler was running, and nothing for another agent. */
    private boolean onlyHandler() {
        return input != null && !othersHandler && !othersAttempt;
    }
}
