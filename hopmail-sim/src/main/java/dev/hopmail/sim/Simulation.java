package dev.hopmail.sim;

import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.sim.check.DepotsAgree;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.NoFalseAlarm;
import dev.hopmail.sim.check.Progress;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.HostDiskTrouble;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.fault.SpillTrouble;
import dev.hopmail.sim.fault.Suspensions;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.load.Devices;
import dev.hopmail.sim.load.Disaster;
import dev.hopmail.sim.load.Dispatcher;
import dev.hopmail.sim.load.Extras;
import dev.hopmail.sim.load.FeedReaders;
import dev.hopmail.sim.load.Load;
import dev.hopmail.sim.load.PickyWorker;
import dev.hopmail.sim.load.Stage;
import dev.hopmail.sim.load.Worker;
import dev.hopmail.sim.world.Printer;
import dev.hopmail.sim.world.World;
import java.util.Map;
import java.util.function.Consumer;

/** One seed: load under faults with every checker watching, then healing and a check of progress. */
public final class Simulation {
    private final long seed;
    private final World world;

    public Simulation(long seed) {
        this.seed = seed;
        world = new World(seed);
    }

    /** Also reports each frame, fault and committed turn. The run itself is the same. */
    public Simulation tracing(Consumer<String> lines) {
        world.traceTo(lines);
        return this;
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(world.dice())));
    }

    private void play(Plan plan) {
        Extras extras = Extras.draw(seed);
        world.trace(() -> Printer.print(plan) + " " + extras);
        world.limit(plan.capacity());
        Ledger ledger = new Ledger(world);
        Stage stage =
                new Stage(world, ledger, plan.habits(), extras, plan.shape().hosts());
        Devices devices = new Devices(stage);
        SimCluster cluster = new SimCluster(
                world,
                plan.shape(),
                new Software(
                        Map.of(Worker.TYPE, _ -> seed % 5 < 2 ? new PickyWorker(stage) : new Worker(stage)),
                        devices::connectors));
        devices.serve(cluster);
        cluster.observe(ledger);
        new NoFalseAlarm(cluster).start();
        new DepotsAgree(cluster).start();
        Nemesis nemesis = new Nemesis(cluster, plan.faults());
        Load load = new Load(stage, cluster);

        cluster.network().fragments(plan.fragmentBytes());
        // Bulletins would otherwise leave homes and pointers little to do.
        cluster.network().tap((_, _, frame, _) -> seed % 2 == 0 || !(frame instanceof RouteFrame.Bulletin));
        if (plan.bitsPerSecond() > 0) {
            cluster.network().bandwidth(cluster.machines(), plan.bitsPerSecond());
        }
        SimServer small = cluster.servers().getFirst();
        if (extras.memoryBytes() > 0) {
            small.memory(extras.memoryBytes());
        }
        RollingUpgrade upgrade = new RollingUpgrade(cluster, seed);
        Suspensions suspensions = new Suspensions(cluster, seed);
        SpillTrouble spills = new SpillTrouble(cluster, seed);
        Disaster disaster = new Disaster(stage, cluster, load, nemesis, suspensions, spills, upgrade, seed);
        if (seed % 10 == 3) {
            cluster.hosts().forEach(SimHost::meter);
        }
        cluster.start();
        load.start();
        upgrade.start(plan.stormNanos());
        FeedReaders readers = new FeedReaders(stage, cluster, seed);
        readers.start();
        nemesis.start(plan.faultGapNanos());
        HostDiskTrouble hostDisks = new HostDiskTrouble(cluster);
        hostDisks.start(4 * plan.faultGapNanos());
        spills.start(plan.faultGapNanos());
        suspensions.start(8 * plan.faultGapNanos());
        new Dispatcher(stage, cluster, seed).start();
        disaster.strike();
        Backups backups = new Backups(stage, cluster, seed);
        backups.start();
        world.runFor(plan.stormNanos());

        // Load goes on for a while after healing, so that recovery is raced too.
        suspensions.heal();
        nemesis.heal();
        hostDisks.heal();
        spills.heal();
        if (extras.memoryBytes() > 0 && cluster.servers().contains(small)) {
            // The agents alone may fill so small a budget, and then only a larger heap helps.
            small.memory(SimServer.AMPLE_MEMORY);
            small.machine().kill();
            cluster.restart(small.machine());
        }
        upgrade.finish();
        world.runFor(World.SECOND);
        stage.windDown();
        backups.finish();
        Progress progress = new Progress(cluster, ledger);
        progress.awaitWork();
        load.audit();
        progress.awaitRest();
        load.census();
        readers.audit();
        load.readRejects();
        world.runFor(World.MILLI);
        progress.awaitRest();
        // Last, since its snapshots spoil any that a member is still writing.
        progress.checkReplicasAgree();
        cluster.servers().forEach(SimServer::tally);
    }
}
