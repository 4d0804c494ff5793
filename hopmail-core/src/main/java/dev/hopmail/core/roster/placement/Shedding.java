package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Chooses hosts to take off a leader that has too much work, and says when they can go back. See journal/moving-hosts.md. */
final class Shedding {
    private static final int MOST_HOSTS = 32;
    /** In percent of the time, as far as that can be foreseen. */
    private static final int BUSY_ENOUGH = 40;
    // A saturated leader hides how much is asked of it, and mail costs more once it crosses districts.
    private static final int BUSY_ENOUGH_IF_SATURATED = 20;
    // A move stops a host's agents for a moment, which a smaller relief is not worth.
    private static final int LEAST_RELIEF_PERCENT = 10;
    private static final long RETURN_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Topology topology;
    private final DistrictLoads loads;
    private final Predicate<Host> movable;
    private final IntPredicate takesHosts;

    Shedding(Topology topology, DistrictLoads loads, Predicate<Host> movable, IntPredicate takesHosts) {
        this.topology = topology;
        this.loads = loads;
        this.movable = movable;
        this.takesHosts = takesHosts;
    }

    /** A leader in another region adds to every message's time, so that is only for one that does not keep up. */
    Map<Host, Integer> relieve(int source) {
        List<Integer> calm = topology.depots().stream()
                .filter(depot -> takesHosts.test(depot) && loads.calm(depot))
                .toList();
        String region = topology.regionOf(source);
        Map<Host, Integer> near = plan(
                source,
                calm.stream()
                        .filter(depot -> topology.regionOf(depot).equals(region))
                        .toList());
        return near.isEmpty() && loads.saturated(source) ? plan(source, calm) : near;
    }

    private Map<Host, Integer> plan(int source, List<Integer> targets) {
        MovePlan plan = newPlan();
        long before = plan.total(source);
        int enough = loads.saturated(source) ? BUSY_ENOUGH_IF_SATURATED : BUSY_ENOUGH;
        double busyPerWork = (double) loads.busy(source) / Math.max(1, before);
        Map<Integer, Double> busy = new HashMap<>();
        targets.forEach(target -> busy.put(target, (double) loads.busy(target)));
        List<Host> heaviestFirst = topology.district(source).stream()
                .filter(movable)
                .sorted(Comparator.comparingLong(plan::weight).reversed())
                .toList();
        for (Host host : heaviestFirst) {
            // A quiet host would be disturbed for nothing.
            if (plan.moves().size() == MOST_HOSTS
                    || plan.total(source) * busyPerWork <= enough
                    || plan.weight(host) * 4 * topology.district(source).size() < before) {
                break;
            }
            double adds = plan.weight(host) * busyPerWork;
            targets.stream()
                    .filter(target -> plan.mayJoin(host, target))
                    .filter(target ->
                            plan.evensOut(host, target) && busy.getOrDefault(target, 0.0) + adds < DistrictLoads.HOT)
                    .min(Comparator.comparingLong(plan::total))
                    .ifPresent(target -> {
                        plan.add(host, target);
                        busy.merge(target, adds, Double::sum);
                    });
        }
        return 100 * (before - plan.total(source)) >= LEAST_RELIEF_PERCENT * before ? plan.moves() : Map.of();
    }

    /** Whether the depot that shed the host has long been well, and would still be with it. */
    boolean canReturn(Host host, int lender) {
        if (!movable.test(host) || !takesHosts.test(lender) || loads.nanosSinceHot(lender) < RETURN_NANOS) {
            return false;
        }
        MovePlan plan = newPlan();
        double adds = (double) loads.busy(host.depot()) * plan.weight(host) / Math.max(1, plan.total(host.depot()));
        return loads.busy(lender) + adds
                < (plan.weight(host) == 0 || plan.evensOut(host, lender) ? DistrictLoads.HOT : DistrictFrame.Work.CALM);
    }

    private MovePlan newPlan() {
        return new MovePlan(topology, host -> loads.work(host.name()));
    }
}
