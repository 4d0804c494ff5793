package dev.hopmail.sim.cluster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.restore.Connection;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.Restorer;
import dev.hopmail.core.restore.Site;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** One run of {@code hopmail restore}. Its methods run the world, so they cannot be called from an event. */
public final class SimRestore implements Connection {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final SimCluster cluster;
    private final SimMachine machine;
    private final ClientNode client;
    private final Site site;
    private final List<String> off;

    /** Asks the servers. The operator's cluster file is up to date, and the operator knows which servers are off. */
    public SimRestore(SimCluster cluster) {
        this.cluster = cluster;
        // Not among the cluster's machines, so that only its caller kills it.
        machine = new SimMachine(cluster.world(), "restore", Shape.region(0));
        client = cluster.connect(machine, TIMEOUT);
        Objects.requireNonNull(machine.process()).eras().standAside();
        off = cluster.servers().stream()
                .map(SimServer::machine)
                .filter(server -> !server.up())
                .map(SimMachine::name)
                .toList();
        site = new Site(
                this,
                cluster.servers().stream()
                        .map(SimServer::map)
                        .max(Site.OLDEST_FIRST)
                        .orElseThrow()
                        .numbered(1));
    }

    public Site site() {
        return site;
    }

    public Plan plan(Remains remains) {
        return plan(remains, UnaryOperator.identity());
    }

    /** As with {@code --machines}. */
    public Plan plan(Remains remains, UnaryOperator<ClusterMap> layout) {
        return planAs("ops", remains, layout);
    }

    public Plan planAs(String operator, Remains remains, UnaryOperator<ClusterMap> layout) {
        SplittableRandom random =
                new SplittableRandom(cluster.world().dice().split().nextLong());
        return new Plan(
                remains.spillingTo(SimSpill.temporary(cluster.world().now())),
                site,
                new Plan.Order(
                        operator,
                        machine.micros(),
                        random,
                        layout,
                        off,
                        cluster.founding().map().agentTypes()),
                _ -> {});
    }

    public Restorer restorer(Plan plan) {
        return new Restorer(this, plan, _ -> {});
    }

    /** Takes every step, and waits until each group of the new era has a leader. Held hosts and servers are then admitted, and the stop is released. */
    public Plan run(Remains remains) {
        return run(plan(remains));
    }

    public Plan run(Plan plan) {
        runUnreviewed(plan);
        cluster.administrator().reviewHolds();
        return plan;
    }

    /** The same, but switching stays stopped. */
    public Plan runUnreviewed(Plan plan) {
        Restorer restorer = restorer(plan);
        restorer.stage();
        restorer.announce();
        end();
        World world = cluster.world();
        for (long began = world.now(); !serves(plan.map()); world.runFor(50 * World.MILLI)) {
            if (world.now() - began > 60 * World.SECOND) {
                throw new AssertionError("the restored cluster did not start");
            }
        }
        cluster.administrator().admitMembers(plan.map());
        return plan;
    }

    private boolean serves(ClusterMap map) {
        return map.groups().stream()
                .allMatch(group -> cluster.leadingServer(group.id())
                        .filter(server -> server.era().number() == map.era())
                        .isPresent());
    }

    /** Kills the command. */
    public void end() {
        machine.kill();
    }

    @Override
    public CompletableFuture<Answer> call(ClusterMap.Server server, int group, Request request) {
        return client.callServer(server, group, request);
    }

    /** The simulator has no certificates, and no take-over that would need them. */
    @Override
    public long generationOf(String server) {
        return 0;
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
        cluster.world().runUntil(() -> answer.isDone() || !machine.up(), 2 * TIMEOUT.toNanos());
        if (!machine.up()) {
            throw new HopmailException(Problem.TIMEOUT, "the command was killed");
        }
        return cluster.world().await(answer, 0);
    }
}
