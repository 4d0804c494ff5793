package dev.hopmail.sim.load;

import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupException;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.backup.Retention;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.check.WholeCuts;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs one or two backups through a run's faults, on machines that crash and disks that fill, and checks every cut. */
public final class Backups {
    public static final String AUTHORITY = "simulated";

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Stage stage;
    private final World world;
    private final SimCluster cluster;
    private final WholeCuts checker;
    private final Dice dice;
    private final List<Site> sites = new ArrayList<>();

    /** Its dice are its own, so that it changes no seed that goes without backups. */
    public Backups(Stage stage, SimCluster cluster, long seed) {
        this.stage = stage;
        this.world = stage.world;
        this.cluster = cluster;
        this.checker = stage.ledger.wholeCuts();
        this.dice = new Dice(Long.reverse(seed) + 1);
    }

    /** After the load, whose first client must never crash. */
    public void start() {
        for (int left = dice.oneOf(0, 0, 0, 1, 1, 2); left > 0; left--) {
            sites.add(new Site(cluster.addClientMachine()));
            sites.getLast().watch();
        }
    }

    /** Once the load has wound down: a backup of the healed cluster must succeed. */
    public void finish() {
        for (Site site : sites) {
            site.stop();
            site.store.fillAfter(Long.MAX_VALUE);
            try {
                world.await(site.run(BackupJob.Settings.once(AUTHORITY)), 90 * World.SECOND);
            } catch (BackupException e) {
                throw new Violation("Progress", "a backup failed in a healed cluster: " + e.getMessage());
            }
            site.stop();
        }
    }

    private final class Site implements BackupJob.Listener {
        final SimMachine machine;
        final MemoryStore store = new MemoryStore();
        private WholeCuts.@Nullable Due due;
        private @Nullable Manifest newest;
        private @Nullable CompletableFuture<Manifest> job;

        Site(SimMachine machine) {
            this.machine = machine;
        }

        /** Starts a job whenever the last has ended or died. */
        void watch() {
            if (!stage.busy()) {
                return;
            }
            if (job == null || job.isDone() || !machine.up()) {
                stop();
                store.fillAfter(dice.chance(0.2) ? dice.anyScale(1, 2_000) : Long.MAX_VALUE);
                job = run(drawSettings());
            }
            world.after(dice.around(200 * World.MILLI), this::watch);
        }

        private BackupJob.Settings drawSettings() {
            boolean single = dice.chance(0.3);
            return new BackupJob.Settings(
                    AUTHORITY,
                    single ? null : Duration.ofMillis(dice.anyScale(50, 2_000)),
                    !single && dice.chance(0.6),
                    single ? null : new Retention(dice.between(1, 3), Duration.ZERO),
                    dice.anyScale(500_000, 100_000_000),
                    Duration.ofSeconds(10),
                    Duration.ZERO);
        }

        CompletableFuture<Manifest> run(BackupJob.Settings settings) {
            ClientNode client = cluster.connect(machine, TIMEOUT);
            CompletableFuture<Manifest> started = BackupJob.start(client, store, settings, this);
            var _ = started.whenComplete((_, failure) -> {
                if (failure instanceof BackupException) {
                    world.reach("a backup failed");
                } else if (failure != null) {
                    world.fail(new AssertionError(failure));
                }
            });
            return started;
        }

        /** However a job has ended, every cut that is kept must be whole. */
        void stop() {
            machine.kill();
            store.cutPower();
            if (newest != null) {
                try (Backup latest = Backup.open(store)) {
                    var _ = Backup.checkAll(store, latest.manifest());
                } catch (BackupException e) {
                    throw new Violation("WholeCuts", "an earlier backup was spoilt: " + e.getMessage());
                }
            }
        }

        @Override
        public void cutting() {
            due = checker.due();
        }

        @Override
        public void taken(Manifest manifest) {
            world.reach("a cut was taken");
            newest = manifest;
            try (Backup backup = Backup.open(store)) {
                checker.check(backup, Objects.requireNonNull(due));
            } catch (BackupException e) {
                world.fail(new Violation("WholeCuts", String.valueOf(e.getMessage())));
            }
        }
    }
}
