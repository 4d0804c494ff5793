package dev.hopmail.sim;

import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus.State;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.sim.check.CanaryContained;
import dev.hopmail.sim.check.Violation;
import dev.hopmail.sim.cluster.SimCanaries;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.fault.Nemesis;
import dev.hopmail.sim.load.Trier;
import dev.hopmail.sim.world.Dice;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One seed in which a good or a bad candidate is tried on agents that hop and send mail, amid faults. */
public final class CanarySimulation {
    private static final long PATIENCE = 120 * World.SECOND;

    private enum Candidate {
        GOOD,
        FAILS_FOR_ALL,
        /** The rest of its share gives it all the turns that it needs. */
        FAILS_FOR_ONE,
        NEVER_LOADS
    }

    private final long seed;
    private final World world;
    private final Dice dice;
    private boolean sending;

    public CanarySimulation(long seed) {
        this.seed = seed;
        world = new World(seed);
        dice = world.dice();
    }

    public Report run() {
        return Report.of(seed, world, () -> play(Plan.draw(dice), dice.pick(List.of(Candidate.values()))));
    }

    private void play(Plan plan, Candidate kind) {
        CanaryPlan steps = CanaryPlan.of(dice.between(25, 40), dice.between(50, 100))
                .soak(Duration.ofSeconds(dice.oneOf(1, 2, 6)))
                .turns(dice.oneOf(5, 40, 120));
        List<String> ring = IntStream.range(0, dice.between(12, 20))
                .mapToObj(i -> "agent-" + i)
                .toList();
        String victim = dice.pick(ring.stream()
                .filter(new Canary(0, 1, steps.shares().getFirst())::includes)
                .toList());
        Trier old = new Trier(dice, plan.shape().hosts(), ring, () -> sending, false, _ -> false);
        Trier candidate = old.asCandidate(
                agent -> kind == Candidate.FAILS_FOR_ALL || (kind == Candidate.FAILS_FOR_ONE && agent.equals(victim)));
        SimCluster cluster =
                new SimCluster(world, plan.shape(), new Software(Map.of(Trier.TYPE, _ -> old), _ -> Map.of()));
        Nemesis nemesis = new Nemesis(cluster, plan.faults());
        cluster.start();
        ClientNode founder = operator(cluster).client();
        ring.forEach(agent -> world.await(founder.create(agent, Trier.TYPE), PATIENCE));
        sending = true;
        if (kind == Candidate.NEVER_LOADS) {
            for (SimHost host : cluster.hosts()) {
                host.keepBundle(0);
                host.holdCodeUntil(new CompletableFuture<>());
            }
        }

        CanaryContained checker =
                new CanaryContained(world, () -> cluster.topology().map(), steps, kind == Candidate.GOOD);
        cluster.observe(checker);
        loseBadNews(cluster, dice.between(0, 2 * plan.stormNanos()));
        long id = operator(cluster)
                .start(steps, Map.of(Trier.TYPE, _ -> candidate))
                .id();
        cluster.clientMachines().forEach(SimMachine::kill);
        if (kind == Candidate.FAILS_FOR_ONE) {
            // A fault could keep it from running at all, and the step would then rightly pass.
            require(world.runUntil(() -> hasFailed(cluster, id), PATIENCE), () -> victim + " never failed");
        }
        nemesis.start(plan.faultGapNanos());
        world.runFor(plan.stormNanos());
        nemesis.heal();
        finish(operator(cluster), checker, kind, id);
    }

    private static SimCanaries operator(SimCluster cluster) {
        return new SimCanaries(cluster, cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(50)));
    }

    /** So that harm must outlast leaders, hosts and moves before the roster hears of it. */
    private void loseBadNews(SimCluster cluster, long nanos) {
        long until = world.now() + nanos;
        cluster.network()
                .tap((_, _, frame, _) -> world.now() > until
                        || !(frame instanceof RosterFrame.CanaryHealth health && health.paused() > 0));
    }

    private static boolean hasFailed(SimCluster cluster, long id) {
        return cluster.founding().depots().stream()
                .flatMap(depot -> cluster.leader(depot).stream())
                .flatMap(SimServer.Running::agents)
                .anyMatch(agent -> agent.health.canary() == id);
    }

    private void finish(SimCanaries operator, CanaryContained checker, Candidate kind, long id) {
        if (kind == Candidate.NEVER_LOADS) {
            require(operator.latest().running(), () -> "it ended with no evidence: " + operator.latest());
            var _ = operator.end(id, false);
        }
        State due = kind == Candidate.GOOD ? State.PROMOTED : State.WITHDRAWN;
        await(() -> operator.latest().state() == due, () -> kind + " is left at " + operator.latest());
        await(
                () -> checker.notOn(due == State.PROMOTED).isEmpty(),
                () -> checker.notOn(due == State.PROMOTED) + " run the wrong code");
        sending = false;
        world.runFor(World.SECOND);
        await(checker::drained, () -> "mail still waits after " + operator.latest());
        world.reach("canary " + kind);
    }

    private void await(BooleanSupplier condition, Supplier<String> otherwise) {
        for (long began = world.now(); !condition.getAsBoolean(); world.runFor(World.SECOND / 2)) {
            require(world.now() - began < PATIENCE, otherwise);
        }
    }

    private static void require(boolean holds, Supplier<String> otherwise) {
        if (!holds) {
            throw new Violation("Progress", otherwise.get());
        }
    }
}
