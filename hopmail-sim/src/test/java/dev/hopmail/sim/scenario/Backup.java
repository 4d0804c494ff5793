package dev.hopmail.sim.scenario;

import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.ServerLogs;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.stream.Stream;

/** One cut of a running cluster, as {@code hopmail backup} takes it. */
final class Backup {
    private final SimCluster cluster;
    private final MemoryStore store = new MemoryStore();

    Backup(SimCluster cluster) {
        this(cluster, () -> {});
    }

    Backup(SimCluster cluster, Runnable meanwhile) {
        this.cluster = cluster;
        SimMachine machine = cluster.addClientMachine();
        var cut = BackupJob.start(
                cluster.connect(machine, Duration.ofSeconds(2)),
                store,
                BackupJob.Settings.once(Backups.AUTHORITY),
                BackupJob.Listener.NONE);
        meanwhile.run();
        cluster.world().await(cut, 60 * World.SECOND);
        machine.kill();
    }

    Remains remains() {
        return Remains.of(dev.hopmail.core.backup.Backup.open(store));
    }

    /** Runs {@code hopmail restore}, and returns once every group has a leader. */
    Plan restore() {
        return tellClients(cluster, new SimRestore(cluster).run(remains()));
    }

    /** The same with {@code --salvage}. */
    Plan salvage() {
        SimRestore restore = new SimRestore(cluster);
        return tellClients(
                cluster,
                restore.run(
                        new ServerLogs(restore, restore.site()).remains(dev.hopmail.core.backup.Backup.open(store))));
    }

    /** Runs {@code hopmail restore --salvage} with no backup. */
    static Plan salvage(SimCluster cluster) {
        SimRestore restore = new SimRestore(cluster);
        return tellClients(cluster, restore.run(new ServerLogs(restore, restore.site()).remains(null)));
    }

    /** An idle client would find out by its next call, which would fail. */
    static Plan tellClients(SimCluster cluster, Plan plan) {
        cluster.clientMachines().stream()
                .flatMap(machine -> Stream.ofNullable(machine.process()))
                .forEach(process -> process.eras().heard(plan.map().statedEra()));
        cluster.world().runFor(World.MILLI);
        return plan;
    }
}
