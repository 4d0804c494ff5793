package dev.hopmail.sim.source;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.backup.Backup;
import dev.hopmail.core.backup.BackupJob;
import dev.hopmail.core.backup.MemoryStore;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.CreationGrant;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.sim.Plan;
import dev.hopmail.sim.Report;
import dev.hopmail.sim.check.DepotsAgree;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.load.Backups;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One seed in which two bridges read one topic at once under one name, and two hosts read one device's buffer, while agents are
 * created, hop and retire. The topic is cut and the device restarts. Half of the seeds restore a backup, and a third upgrade.
 */
public final class SourceSimulation {
    private static final Identity BRIDGE = new Identity(Identity.Role.SEND, "bridge");
    private static final Identity RENAMED = new Identity(Identity.Role.SEND, "bridge-2");
    private static final long PATIENCE_NANOS = 120 * World.SECOND;

    private final long seed;
    private final World world;
    private final Dice dice;
    private final Topic topic;
    private final Topic device;
    private final Map<String, Integer> handled = new HashMap<>();
    private boolean upgrades;
    private int retirements;
    private boolean producing = true;

    public SourceSimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
        dice = world.dice();
        topic = new Topic(world, "bridge/topic", false);
        device = new Topic(world, Relay.DEVICE, true);
        if (seed % 2 == 1) {
            device.jumpShare = 0.6;
        }
    }

    public SourceSimulation tracing(Consumer<String> lines) {
        world.traceTo(lines);
        return this;
    }

    /** Its records have no times. */
    public SourceSimulation untimed() {
        topic.timed = false;
        device.timed = false;
        return this;
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(dice))).replayedWith("--sources");
    }

    private void play(Plan plan) {
        SimCluster cluster = new SimCluster(
                world,
                plan.shape(),
                new Software(
                        Map.of(Sink.TYPE, _ -> new Sink(world, handled)),
                        process -> Map.of("rtu", new Relay(world, device, process))));
        Nemesis nemesis = new Nemesis(cluster, plan.faults());
        new DepotsAgree(cluster).start();
        RollingUpgrade upgrade = new RollingUpgrade(cluster, seed);
        upgrades = cluster.servers().getFirst().machine().release().equals(RollingUpgrade.PREVIOUS);

        cluster.start();
        order(cluster, new RosterRequest.AssignDevices(Relay.HOSTS.getFirst(), List.of(Relay.DEVICE), false));
        if (!upgrades) {
            grantNames(cluster);
        }
        for (String sender : List.of(BRIDGE.name(), RENAMED.name(), "host-1", "host-2")) {
            order(cluster, new RosterRequest.Allow(new CreationGrant(sender, Sink.TYPE, "sink-"), true));
        }
        world.repeat(
                dice.anyScale(15 * World.MILLI, 100 * World.MILLI),
                () -> producing,
                () -> produce(plan.shape().hosts()));
        runBridge(cluster, cluster.addClientMachine());
        runBridge(cluster, cluster.addClientMachine());
        world.runFor(dice.between(1, 3 * World.SECOND));
        MemoryStore calm = await(backUp(cluster));
        long calmAt = world.now();
        upgrade.start(plan.stormNanos());
        nemesis.start(plan.faultGapNanos());
        world.runFor(plan.stormNanos() / 2);
        CompletableFuture<MemoryStore> stormy = backUp(cluster);
        CompletableFuture<Long> stormyAt = stormy.thenApply(_ -> world.now());
        world.runFor(plan.stormNanos() / 2);
        nemesis.heal();
        if (dice.chance(0.5)) {
            MemoryStore store = stormy.exceptionally(_ -> calm).getNow(calm);
            long backedUpAt = stormyAt.exceptionally(_ -> calmAt).getNow(calmAt);
            world.runFor(3 * World.SECOND);
            boolean ordering = !cluster.administrator().idle();
            cluster.administrator().suspend();
            Map<String, SimProcess> lives = serverLives(cluster);
            try {
                restore(cluster, upgrade, store, backedUpAt);
            } catch (HopmailException refusal) {
                // An order that was still on its way has added a server, or the upgrade has restarted one. The refusal
                // says to run it again.
                String why = String.valueOf(refusal.getMessage());
                boolean restarted = serverLives(cluster).entrySet().stream()
                        .anyMatch(now -> why.contains(now.getKey() + " has been restarted")
                                && !now.getValue().equals(lives.get(now.getKey())));
                boolean added = ordering
                        && cluster.topology().map().servers().stream()
                                .map(server -> server.name())
                                .filter(name -> cluster.founding().server(name) == null)
                                .anyMatch(name -> why.contains(name + " has been added since the restore began"));
                if (!restarted && !added) {
                    throw refusal;
                }
                restore(cluster, upgrade, store, backedUpAt);
            }
            world.reach("a cut was restored");
        }
        upgrade.finish();
        grantNames(cluster);
        world.runFor(3 * World.SECOND);
        producing = false;
        check(cluster);
    }

    /** By name, the process of each server that runs. */
    private static Map<String, SimProcess> serverLives(SimCluster cluster) {
        Map<String, SimProcess> lives = new HashMap<>();
        cluster.servers()
                .forEach(server -> lives.compute(
                        server.machine().name(), (_, _) -> server.machine().process()));
        return lives;
    }

    private static void restore(SimCluster cluster, RollingUpgrade upgrade, MemoryStore store, long backedUpAt) {
        SimRestore restore = new SimRestore(cluster);
        var planned = restore.plan(Remains.of(Backup.open(store)));
        upgrade.restoring(planned.map().era(), backedUpAt);
        cluster.administrator().resume(restore.run(planned).map());
    }

    private void order(SimCluster cluster, RosterRequest request) {
        await(admin(cluster).call(ClusterMap.ROSTER, request));
    }

    private void grantNames(SimCluster cluster) {
        order(cluster, new RosterRequest.Allow(CreationGrant.ofSource(RENAMED.name(), BRIDGE.name()), true));
        order(
                cluster,
                new RosterRequest.Allow(
                        CreationGrant.ofSource(Relay.HOSTS.getLast(), DeviceNames.sourceOf(Relay.DEVICE)), true));
    }

    private static CompletableFuture<MemoryStore> backUp(SimCluster cluster) {
        MemoryStore store = new MemoryStore();
        return BackupJob.start(
                        admin(cluster), store, BackupJob.Settings.once(Backups.AUTHORITY), BackupJob.Listener.NONE)
                .thenApply(_ -> store);
    }

    private static ClientNode admin(SimCluster cluster) {
        return cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(60));
    }

    private void produce(List<String> hosts) {
        Topic log = dice.chance(0.7) ? topic : device;
        if (dice.chance(0.02)) {
            log.beginEpoch(dice.between(0, 40));
        }
        // Among them is one that has just been told to retire.
        String agent = "sink-" + Math.max(0, retirements + dice.between(-1, 3));
        if (dice.chance(0.01)) {
            log.append("sink-" + retirements++, Sink.RETIRE);
        } else {
            log.append(agent, dice.chance(0.1) ? dice.pick(hosts) : "");
        }
    }

    /** Runs a bridge on the machine, and another each time that it ends. */
    private void runBridge(SimCluster cluster, SimMachine machine) {
        ClientNode client = cluster.connect(
                machine,
                Duration.ofMillis(dice.anyScale(1_000, 5_000)),
                upgrades || dice.chance(0.5) ? BRIDGE : RENAMED);
        SimProcess process = Objects.requireNonNull(machine.process());
        var _ = client.era()
                .whenComplete((era, _) -> world.after(1, () -> {
                    BooleanSupplier running = era == null ? () -> false : startReader(client, era, process)::running;
                    world.repeat(200 * World.MILLI, process::alive, () -> {
                        if (!running.getAsBoolean() || (producing && dice.chance(0.03))) {
                            machine.kill();
                        }
                    });
                }));
        restartWhenDead(cluster, machine);
    }

    private Reader startReader(ClientNode client, long era, SimProcess process) {
        if (dice.chance(0.5)) {
            Source source = client.source(topic.source, era).creating(Sink.TYPE).retrying((_, failure) -> {
                upgradeIfRefused(process, failure);
                return true;
            });
            return new Reader(
                    world, topic, era, (epoch, _, record) -> source.epoch(epoch).send(record), 0, process::alive);
        }
        // As over HTTP, with a request for each record.
        Reader.Post post = (epoch, after, record) -> client.separateSources()
                .open(topic.source, era)
                .epoch(epoch)
                .creating(Sink.TYPE)
                .sendAfter(after, record)
                .whenComplete((receipt, _) -> upgradeIfRefused(process, receipt));
        return new Reader(world, topic, era, post, 80 * World.MILLI, process::alive).endingEachEpoch();
    }

    /** A bridge of the previous release names no epoch, and is refused once another has. */
    private void upgradeIfRefused(SimProcess process, Receipt receipt) {
        SimMachine machine = process.machine();
        if (receipt.problem() == Problem.CONFLICT && machine.release().equals(RollingUpgrade.PREVIOUS)) {
            world.reach("a bridge without epochs was refused");
            machine.install(Release.CURRENT);
            world.after(1, () -> {
                if (process.alive()) {
                    machine.kill();
                }
            });
        }
    }

    private void restartWhenDead(SimCluster cluster, SimMachine machine) {
        world.after(
                200 * World.MILLI,
                machine.up() ? () -> restartWhenDead(cluster, machine) : () -> runBridge(cluster, machine));
    }

    private void check(SimCluster cluster) {
        ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(60), BRIDGE);
        long era = await(client.era());
        for (Topic log : List.of(topic, device)) {
            if (!world.runUntil(
                    () -> log.committed.equals(new Topic.Commit(log.entries.size(), era)), PATIENCE_NANOS)) {
                throw new Violation("Progress", log.source + " is at " + log.committed + " of " + log.entries.size());
            }
        }
        // By then only their homes know of retired agents.
        world.runFor(10 * World.SECOND);
        Source source = client.source(topic.source, era).retrying((_, _) -> true);
        List<CompletableFuture<Receipt>> replay = IntStream.range(0, topic.entries.size())
                .mapToObj(offset -> source.epoch(topic.place(offset).epoch())
                        .send(topic.record(offset))
                        .exceptionally(Receipt::of))
                .toList();
        for (int offset = 0; offset < replay.size(); offset++) {
            topic.settled(offset, era, await(replay.get(offset)));
        }
        replayDevice(cluster);
        List.of(topic, device)
                .forEach(log -> log.counts.keySet().forEach(agent -> checkApplied(client, log, agent, era)));
        world.runFor(World.MILLI);
    }

    private void replayDevice(SimCluster cluster) {
        Set<Integer> replayed = new HashSet<>();
        device.replayed = replayed;
        SimMachine host = cluster.host(Relay.HOSTS.getFirst()).machine();
        host.kill();
        cluster.restart(host);
        if (!world.runUntil(() -> replayed.size() == device.entries.size(), PATIENCE_NANOS)) {
            throw new Violation("Progress", "the replay of " + device.source + " stopped at " + replayed.size());
        }
    }

    private void checkApplied(ClientNode client, Topic log, String agent, long era) {
        long acknowledged = log.acknowledged(agent, era);
        boolean right;
        try {
            int applied =
                    await(client.read(agent)).get(Sink.countOf(log.source)).orElse(0);
            right = applied == acknowledged && applied == log.counts.getOrDefault(agent, 0);
        } catch (HopmailException e) {
            right = e.problem() == Problem.RETIRED && handled.getOrDefault(log.source + " " + agent, 0) >= acknowledged;
        }
        if (!right) {
            throw new Violation(
                    "SourcesOnce", agent + " has not applied the " + acknowledged + " records of " + log.source);
        }
    }

    private <T> T await(CompletableFuture<T> call) {
        return world.await(call, PATIENCE_NANOS);
    }
}
