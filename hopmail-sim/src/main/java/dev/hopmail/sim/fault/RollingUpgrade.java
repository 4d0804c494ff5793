package dev.hopmail.sim.fault;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Release;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * On a third of the seeds, founds the cluster on the previous release. Among the faults its machines then change release
 * both ways, until all are upgraded and the upgrade is finalised, perhaps without one host. A process that meets anything
 * beyond its release breaks an invariant.
 */
public final class RollingUpgrade {
    /** Today's code stands in for that release, and has only the newer of its two levels. */
    public static final Release PREVIOUS = new Release(
            Release.firstOf(Release.CURRENT.oldest()).name(), Release.CURRENT.oldest(), Release.CURRENT.oldest());

    private static final long PATIENCE_NANOS = 120 * World.SECOND;

    private final SimCluster cluster;
    private final World world;
    private final Dice dice;
    private final boolean due;
    /** Those in which the operator has asked to finalise, or had before their backup ended. */
    private final Set<Long> orderedEras = new HashSet<>();

    private List<SimMachine> stragglers = List.of();
    private long settleAt;
    private long finalisedEra;
    private long firstOrderedAt = Long.MAX_VALUE;
    private boolean done;
    private boolean paused;

    /** Before the cluster starts. Its dice are its own, so that it changes no seed that goes without it. */
    public RollingUpgrade(SimCluster cluster, long seed) {
        this.cluster = cluster;
        world = cluster.world();
        dice = new Dice(Long.reverse(seed) + 7);
        due = !PREVIOUS.equals(Release.CURRENT) && dice.chance(1 / 3.0);
        if (due) {
            machines().forEach(machine -> machine.install(PREVIOUS));
            cluster.hosts().forEach(SimHost::reportRelease);
        }
    }

    /** Once the load's clients run. About half of them stay on the previous release. */
    public void start(long stormNanos) {
        if (!due) {
            return;
        }
        // The first is the operator's console, which has to see the run through.
        cluster.clientMachines().stream().skip(1).filter(_ -> dice.chance(0.5)).forEach(client -> {
            client.install(PREVIOUS);
            client.kill();
        });
        stragglers = dice.chance(0.4) ? List.of(dice.pick(cluster.hosts()).machine()) : List.of();
        settleAt = world.now() + dice.between(0, stormNanos / 2);
        world.repeat(dice.anyScale(200 * World.MILLI, World.SECOND), () -> !done, this::step);
    }

    /** That era is about to begin, from a backup that ended at that moment. */
    public void restoring(long era, long backedUpAt) {
        if (firstOrderedAt <= backedUpAt) {
            orderedEras.add(era);
        } else if (!orderedEras.isEmpty()) {
            world.reach("a restore took back an order to finalise");
        }
    }

    /** Runs a healed cluster until every process has the new release and the new level. */
    public void finish() {
        if (done && newestEra() != finalisedEra) {
            // A restore may have taken it back.
            done = false;
            world.repeat(World.SECOND, () -> !done, this::step);
        }
        if (due && !world.runUntil(() -> done, PATIENCE_NANOS)) {
            throw new Violation("Progress", "a healed cluster does not finalise its upgrade");
        }
    }

    /** Restarts no machine meanwhile. */
    public void pause(boolean pausing) {
        paused = pausing;
    }

    private void step() {
        if (paused) {
            return;
        }
        cluster.servers().forEach(this::checkLevel);
        List<SimMachine> behind = machines().stream()
                .filter(machine -> machine.release().equals(PREVIOUS) && !stragglers.contains(machine))
                .toList();
        if (world.now() < settleAt) {
            SimMachine machine = dice.pick(machines());
            install(machine, machine.release().equals(PREVIOUS) ? Release.CURRENT : PREVIOUS);
        } else if (!behind.isEmpty()) {
            install(dice.pick(behind), Release.CURRENT);
        } else if (cluster.servers().stream().allMatch(RollingUpgrade::hasNewestLevel)) {
            world.reach("an upgrade was finalised");
            stragglers.forEach(host -> install(host, Release.CURRENT));
            finalisedEra = newestEra();
            done = true;
        } else if (cluster.administrator().idle() && cluster.administrator().finalise(leftOut())) {
            orderedEras.add(newestEra());
            firstOrderedAt = Math.min(firstOrderedAt, world.now());
        }
    }

    private void checkLevel(SimServer server) {
        boolean ordered = server.era().none()
                ? !orderedEras.isEmpty()
                : orderedEras.contains(server.era().number());
        if (!ordered && hasNewestLevel(server)) {
            world.fail(new Violation(
                    "Levels",
                    server.machine().name() + " has the new level, and nobody has asked its era to finalise"));
        }
    }

    /** A restore may bring back a server that was added and never started, or that has since been switched off. */
    private List<String> leftOut() {
        List<String> present = machines().stream().map(SimMachine::name).toList();
        return Stream.concat(
                        stragglers.stream().map(SimMachine::name),
                        cluster.topology().map().servers().stream()
                                .map(ClusterMap.Server::name)
                                .filter(name -> !present.contains(name)))
                .toList();
    }

    private long newestEra() {
        return cluster.servers().stream()
                .mapToLong(server -> server.era().number())
                .max()
                .orElseThrow();
    }

    private static boolean hasNewestLevel(SimServer server) {
        SimProcess process = server.machine().process();
        return process != null && process.levels().known() == Release.CURRENT.newest();
    }

    /** One that is down is left to whatever stopped it. */
    private void install(SimMachine machine, Release release) {
        world.trace(() -> machine.name() + " installs " + release.name());
        world.reach(release.equals(PREVIOUS) ? "a process went back a release" : "a process was upgraded");
        machine.install(release);
        if (machine.up()) {
            machine.kill();
            world.after(dice.anyScale(World.MILLI, 300 * World.MILLI), () -> cluster.restart(machine));
        }
    }

    private List<SimMachine> machines() {
        return Stream.concat(
                        cluster.servers().stream().map(SimServer::machine),
                        cluster.hosts().stream().map(SimHost::machine))
                .toList();
    }
}
