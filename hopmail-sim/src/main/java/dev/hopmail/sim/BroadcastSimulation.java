package dev.hopmail.sim;

import dev.hopmail.sim.check.MatchesReached;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.load.Announcer;
import dev.hopmail.sim.load.Listener;
import dev.hopmail.sim.world.World;
import java.util.Map;

/** One seed in which callers that die search and broadcast, among agents that hop, change their tags and retire, amid faults. */
public final class BroadcastSimulation {
    private final long seed;
    private final World world;
    private boolean stormy = true;

    public BroadcastSimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(world.dice())));
    }

    private void play(Plan plan) {
        Listener listener = new Listener(world.dice(), plan.shape().hosts(), () -> stormy);
        SimCluster cluster =
                new SimCluster(world, plan.shape(), new Software(Map.of(Listener.TYPE, _ -> listener), _ -> Map.of()));
        MatchesReached checker = new MatchesReached(world);
        cluster.observe(checker);
        Nemesis nemesis = new Nemesis(cluster, plan.faults());
        cluster.start();
        Announcer announcer = new Announcer(cluster, checker, () -> stormy);
        announcer.start();
        nemesis.start(2 * plan.faultGapNanos());
        world.runFor(plan.stormNanos() / 2);
        stormy = false;
        nemesis.heal();
        announcer.finish();
    }
}
