package dev.hopmail.sim.load;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimSpill;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.fault.SpillTrouble;
import dev.hopmail.sim.fault.Suspensions;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * On some seeds, takes a cut at a random moment and restores it later, while faults and load go on. The old era's servers,
 * hosts and clients keep running, and the command is sometimes killed. The checkers go on from the cut.
 */
public final class Disaster {
    private static final double SHARE_OF_SEEDS = 0.25;
    private static final int TRIES_UNDER_FAULTS = 6;
    private static final long PATIENCE_NANOS = 20 * World.SECOND;

    private final Stage stage;
    private final World world;
    private final SimCluster cluster;
    private final Load load;
    private final Nemesis nemesis;
    private final Suspensions suspensions;
    private final SpillTrouble spills;
    private final RollingUpgrade upgrade;
    private final Dice dice;
    private final boolean due;

    /** A cut, with what had been acknowledged when its backup began. */
    private record Cut(Backup backup, Ledger.Mark begun, long highestNumber, long endedAt) {}

    /** Before anything has committed. Its dice are its own, so that it changes no seed that goes without it. */
    public Disaster(
            Stage stage,
            SimCluster cluster,
            Load load,
            Nemesis nemesis,
            Suspensions suspensions,
            SpillTrouble spills,
            RollingUpgrade upgrade,
            long seed) {
        this.stage = stage;
        this.world = stage.world;
        this.cluster = cluster;
        this.load = load;
        this.nemesis = nemesis;
        this.suspensions = suspensions;
        this.spills = spills;
        this.upgrade = upgrade;
        this.dice = new Dice(Long.reverse(seed) + 2);
        this.due = dice.chance(SHARE_OF_SEEDS);
        if (due) {
            stage.ledger.keepHistory(cluster::observedCut);
        }
    }

    /** Runs the world until the restored era has begun everywhere. */
    public void strike() {
        if (!due) {
            return;
        }
        world.runFor(dice.between(World.MILLI, 8 * World.SECOND));
        Cut cut = backUp();
        if (cut == null) {
            return;
        }
        for (int restores = dice.oneOf(1, 1, 1, 2); restores > 0; restores--) {
            world.runFor(dice.anyScale(10 * World.MILLI, 5 * World.SECOND));
            restore(cut);
        }
    }

    /** Null if faults have kept some group from committing. */
    private @Nullable Cut backUp() {
        Ledger.Mark begun = stage.ledger.mark();
        long highestNumber = load.highestNumber.get();
        MemoryStore store = new MemoryStore();
        SimMachine machine = cluster.addClientMachine();
        CompletableFuture<Manifest> job = BackupJob.start(
                cluster.connect(machine, Duration.ofSeconds(2)),
                store,
                BackupJob.Settings.once(Backups.AUTHORITY),
                BackupJob.Listener.NONE);
        world.runUntil(() -> job.isDone() || !machine.up(), PATIENCE_NANOS);
        machine.kill();
        return job.isDone() && !job.isCompletedExceptionally()
                ? new Cut(Backup.open(store), begun, highestNumber, world.now())
                : null;
    }

    private void restore(Cut cut) {
        cluster.administrator().suspend();
        stage.restoring = true;
        // A server that lost its staged folder would be a bad disk of the new era, however well it had caught up in the
        // old.
        nemesis.spareDisks(true);
        ClusterMap map = null;
        for (int tries = 1; map == null; tries++) {
            if (tries == TRIES_UNDER_FAULTS) {
                suspensions.heal();
                nemesis.heal();
                spills.heal();
                upgrade.pause(true);
            } else if (tries > TRIES_UNDER_FAULTS + 2) {
                throw new Violation("Progress", "a restore fails in a healed cluster");
            }
            map = tryRestore(cut, tries < TRIES_UNDER_FAULTS && dice.chance(0.3));
        }
        world.reach("a cut was restored");
        upgrade.pause(false);
        stage.eraChanges++;
        stage.restoring = false;
        nemesis.spareDisks(false);
        cluster.administrator().resume(map);
        load.operator.catchUp();
        long era = map.era();
        world.after(dice.anyScale(500 * World.MILLI, 8 * World.SECOND), () -> {
            if (stage.era == era) {
                stage.locks.unlocking(era);
                cluster.administrator().unlockAll();
                stage.holds.reviewed(era);
                cluster.administrator().reviewHolds();
            }
        });
    }

    /** Gives the new map once every server has heard of its era, or null. */
    private @Nullable ClusterMap tryRestore(Cut cut, boolean killed) {
        SimRestore command = new SimRestore(cluster);
        if (killed) {
            world.after(dice.anyScale(World.MILLI, World.SECOND), command::end);
        }
        Plan plan;
        Restorer restorer;
        try {
            plan = command.plan(Remains.of(cut.backup()));
            restorer = command.restorer(plan);
            restorer.stage();
        } catch (HopmailException e) {
            world.trace(() -> "the restore failed: " + e.getMessage());
            world.reach("a restore failed or was killed");
            command.end();
            world.runFor(World.SECOND);
            return null;
        }
        ClusterMap map = plan.map();
        world.trace(() -> "announcing era " + map.era());
        rewind(cut, map.era());
        stage.holds.restoring(map.era());
        try {
            restorer.announce();
        } catch (HopmailException e) {
            world.trace(() -> "the announcement is in doubt: " + e.getMessage());
        }
        command.end();
        Topology topology = new Topology(map);
        boolean heard = world.runUntil(
                () -> cluster.servers().stream()
                        .filter(server -> topology.server(server.machine().name()) != null)
                        .allMatch(server -> server.era().number() == map.era()),
                PATIENCE_NANOS);
        return heard ? map : null;
    }

    private void rewind(Cut cut, long era) {
        stage.era = era;
        upgrade.restoring(era, cut.endedAt());
        stage.locks.restoring(cut.backup().manifest().cut());
        stage.eraChanges |= 1;
        cluster.observeEra(era);
        load.highestNumber.set(cut.highestNumber());
        stage.ledger.rewind(cut.backup().manifest().cut(), cut.begun(), newborns(cut.backup()));
    }

    /** The host of each agent whose home has it in a parcel. No leader reports that a restore lands it. */
    private static Map<String, String> newborns(Backup backup) {
        Map<String, String> hosts = new TreeMap<>();
        for (Manifest.Part part : backup.manifest().parts()) {
            if (part.kind() == ClusterMap.Kind.HOME) {
                backup.replay(part, SimSpill.temporary(part.through()))
                        .service()
                        .snapshot(Integer.MAX_VALUE)
                        .forEachRemaining(chunk -> Chunks.unpack(HomeItem.class, chunk, item -> {
                            if (item instanceof HomeItem.Shipping shipping
                                    && shipping.parcel().cargo() instanceof Newborn newborn) {
                                hosts.put(newborn.name(), newborn.host());
                            }
                        }));
            }
        }
        return hosts;
    }
}
