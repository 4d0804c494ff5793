package dev.hopmail.sim.fault;

import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;

/** Suspends servers with their monotonic clocks, for so long that they count as rebooted when they wake. */
public final class Suspensions {
    private static final long SLEEP_NANOS = 12 * World.SECOND;

    private final SimCluster cluster;
    private final World world;
    private final Dice dice;
    private long allAwakeAt;
    private boolean active;

    /** It has dice of its own, so that it changes no seed that goes without it. */
    public Suspensions(SimCluster cluster, long seed) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = new Dice(Long.reverse(seed) + 83);
    }

    /** In one seed of five. */
    public void start(long meanGapNanos) {
        active = dice.chance(0.2);
        if (active) {
            world.repeat(meanGapNanos, () -> active, this::strike);
        }
    }

    private void strike() {
        SimProcess process = dice.pick(cluster.servers()).machine().process();
        if (process != null) {
            process.suspend(SLEEP_NANOS);
            allAwakeAt = world.now() + SLEEP_NANOS;
            world.reach("a server was suspended");
        }
    }

    /** Runs the world until every server has woken. */
    public void heal() {
        active = false;
        if (allAwakeAt > world.now()) {
            world.runFor(allAwakeAt - world.now());
        }
    }
}
