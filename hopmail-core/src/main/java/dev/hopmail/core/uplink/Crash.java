package dev.hopmail.core.uplink;

import org.jspecify.annotations.Nullable;

/**
 * What an agent was doing when a host's process ended itself, as by halting or running out of heap.
 *
 * @param boot that process's
 * @param input what its handler was running on, if one was
 * @param onlyHandler no other agent's handler was running
 * @param singledOut its handler ran under {@link Caution#ALONE}
 * @param attempt a connector had one of its commands or reads
 * @param canary the id of the one that was in force, or 0
 */
public record Crash(
        long boot, @Nullable Input input, boolean onlyHandler, boolean singledOut, boolean attempt, long canary) {
    public static final int LEVEL = 7;
}
