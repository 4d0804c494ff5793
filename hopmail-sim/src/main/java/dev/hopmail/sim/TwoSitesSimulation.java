package dev.hopmail.sim;

import dev.hopmail.sim.check.DepotsAgree;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.NoFalseAlarm;
import dev.hopmail.sim.check.Progress;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Fault;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.fault.SiteLoss;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.load.Devices;
import dev.hopmail.sim.load.Extras;
import dev.hopmail.sim.load.Load;
import dev.hopmail.sim.load.SiteOperator;
import dev.hopmail.sim.load.Stage;
import dev.hopmail.sim.load.Worker;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.World;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One seed in which a cluster at two sites loses either, again and again, under the usual load, faults and checkers. */
public final class TwoSitesSimulation {
    private static final List<Fault> BAD_DISKS = List.of(Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.DAMAGED_DISK);

    private final long seed;
    private final World world;
    private final Dice dice;

    public TwoSitesSimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
        dice = world.dice();
    }

    /** As {@link Simulation#tracing}. */
    public TwoSitesSimulation tracing(Consumer<String> lines) {
        world.traceTo(lines);
        return this;
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(dice))).replayedWith("--two-sites");
    }

    private void play(Plan plan) {
        Ledger ledger = new Ledger(world);
        Stage stage = new Stage(
                world, ledger, plan.habits(), Extras.draw(seed), plan.shape().hosts());
        Devices devices = new Devices(stage);
        SimCluster cluster = new SimCluster(
                world,
                plan.shape().atTwoSites(dice.oneOf(4, 4, 5, 6)),
                new Software(Map.of(Worker.TYPE, _ -> new Worker(stage)), devices::connectors));
        devices.serve(cluster);
        cluster.observe(ledger);
        new NoFalseAlarm(cluster).start();
        new DepotsAgree(cluster).start();
        Nemesis nemesis = new Nemesis(cluster, plan.faults());
        Load load = new Load(stage, cluster);
        SiteOperator operator = new SiteOperator(cluster, Collections.disjoint(plan.faults(), BAD_DISKS));
        cluster.network().fragments(plan.fragmentBytes());
        cluster.start();
        load.start();
        Backups backups = new Backups(stage, cluster, seed);
        backups.start();
        nemesis.start(dice.oneOf(1, 3, 10) * plan.faultGapNanos());
        world.runFor(dice.anyScale(World.SECOND, 4 * World.SECOND));
        for (int losses = dice.between(1, 3); losses > 0; losses--) {
            operator.stumbleThroughALoss();
        }

        nemesis.heal();
        // A frame may be repeated 10 s late, and its sender would then rightly pass for running.
        world.runFor(10 * World.SECOND);
        operator.rejoinCalmly();
        Progress progress = new Progress(cluster, ledger);
        progress.awaitWholeGroups();
        SiteLoss loss = operator.failOverCalmly();
        world.runFor(2 * World.SECOND);
        stage.windDown();
        if (loss.leavesEveryHostAndClient()) {
            backups.finish();
            new Progress(cluster, ledger, loss.site()).awaitWork();
            world.reach("all work ends at one site");
        }
        loss.end();
        operator.rejoinCalmly();
        backups.finish();
        progress.awaitWork();
        load.audit();
        progress.awaitRest();
        load.census();
        progress.awaitRest();
        progress.checkReplicasAgree();
    }
}
