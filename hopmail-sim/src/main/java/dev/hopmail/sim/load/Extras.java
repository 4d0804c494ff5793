package dev.hopmail.sim.load;

import dev.hopmail.sim.world.Dice;

/**
 * What only some seeds add to the load.
 *
 * @param recall the operator recalls outboxes
 * @param stay how likely a worker is to begin or end a stay in a turn
 * @param purge how likely the operator is to purge a paused agent before resuming it
 * @param memoryBytes one server's memory budget until the cluster heals, or 0 for an ample one
 * @param freeze how likely a host is to freeze between its last check of a command and its write
 * @param unruly callers cancel their futures and close without waiting, and copies of orders come late
 * @param flood how many letters a client sends at once to an agent that has been paused for them, or 0
 * @param common how likely a worker's command or read is for a device that all workers use
 */
public record Extras(
        boolean recall,
        double stay,
        double purge,
        long memoryBytes,
        double freeze,
        boolean unruly,
        int flood,
        double common) {
    public static final Extras NONE = new Extras(false, 0, 0, 0, 0, false, 0, 0);

    /** From dice of their own, so that a new extra changes no seed that goes without it. */
    public static Extras draw(long seed) {
        Dice dice = new Dice(~seed);
        return new Extras(
                dice.chance(0.25),
                dice.chance(0.25) ? 0.05 : 0,
                dice.chance(0.15) ? 0.5 : 0,
                dice.chance(0.15) ? dice.anyScale(24 << 10, 256 << 10) : 0,
                dice.chance(0.25) ? 0.02 : 0,
                dice.chance(0.25),
                dice.chance(0.15) ? dice.between(300, 900) : 0,
                dice.chance(0.3) ? 0.6 : 0);
    }
}
