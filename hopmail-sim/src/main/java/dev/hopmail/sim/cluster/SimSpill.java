package dev.hopmail.sim.cluster;

import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.store.MemorySpill;
import dev.hopmail.sim.world.Dice;

/** Makes each member spill in a way of its own, so that a rule which depends on what is spilled sets members apart. */
public final class SimSpill {
    private SimSpill() {}

    /** For a replay outside any cluster. */
    public static SpillDisk temporary(long seed) {
        return new MemorySpill().disk(sizes(seed, Long.MAX_VALUE));
    }

    /** Half of all members spill nearly everything at once. None keeps more mail than a real one would. */
    static SpillDisk.Sizes sizes(long seed, long mostCacheBytes) {
        Dice dice = new Dice(seed);
        return new SpillDisk.Sizes(
                dice.chance(0.5) ? 0 : Math.min(mostCacheBytes, dice.anyScale(1 << 10, 16 << 20)),
                dice.oneOf(1, 1, 1 << 10, 4 << 10),
                (int) dice.anyScale(64, 32 << 10),
                (int) dice.anyScale(256, 256 << 10));
    }
}
