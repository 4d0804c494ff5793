package dev.hopmail.sim.fault;

import dev.hopmail.core.store.MemorySpill;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;

/** Makes spill files slow, full or damaged. They are only a cache, so it may strike every server at once. */
public final class SpillTrouble {
    private final SimCluster cluster;
    private final World world;
    private final Dice dice;
    private boolean active;

    /** It has dice of its own, so that it changes no seed that goes without it. */
    public SpillTrouble(SimCluster cluster, long seed) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = new Dice(Long.reverse(seed));
    }

    /** In two seeds of five. */
    public void start(long meanGapNanos) {
        active = dice.chance(0.4);
        if (active) {
            world.repeat(meanGapNanos, () -> active, this::strike);
        }
    }

    private void strike() {
        SimServer server = dice.pick(cluster.servers());
        SimProcess process = server.machine().process();
        MemorySpill spill = server.spill();
        if (process == null) {
            return;
        }
        switch (dice.between(0, 2)) {
            case 0 -> spill.damage(dice.split(), (int) dice.anyScale(100, 10_000));
            case 1 -> spill.full(true);
            default -> spill.onAccess(() -> process.pause(dice.between(0, 2 * World.MILLI)));
        }
        world.after(dice.anyScale(10 * World.MILLI, 3 * World.SECOND), () -> mend(spill));
    }

    private static void mend(MemorySpill spill) {
        spill.full(false);
        spill.onAccess(() -> {});
    }

    /** Damage that nobody has read yet goes with a restart, since the checkers will read everything. */
    public void heal() {
        active = false;
        for (SimServer server : cluster.servers()) {
            mend(server.spill());
            if (server.spill().damaged() && server.machine().up()) {
                server.machine().kill();
                cluster.restart(server.machine());
            }
        }
    }
}
