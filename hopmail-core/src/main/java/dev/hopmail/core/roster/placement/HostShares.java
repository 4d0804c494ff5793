package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Chooses the hosts for a depot that was founded for an added server. */
public final class HostShares {
    // Its server has just started, and is slow until its code has been compiled.
    private static final int LEAST_STEPS = 6;

    private final Topology topology;
    private final Survey survey;
    private final Predicate<Host> movable;
    private final MovePlan plan;

    HostShares(Survey survey, Predicate<Host> movable) {
        this.topology = survey.topology();
        this.survey = survey;
        this.movable = movable;
        List<Host> hosts = topology.map().hosts();
        // A host that is idle now will not always be.
        long least =
                1 + hosts.stream().mapToLong(host -> survey.work(host.name())).sum() / Math.max(1, 4L * hosts.size());
        this.plan = new MovePlan(topology, host -> least + survey.work(host.name()));
    }

    /** The hosts that a leader in that region would be no further from than their own. */
    public static List<Host> within(Topology topology, String region) {
        return topology.map().hosts().stream()
                .filter(host -> host.region().equals(region) || !host.region().equals(topology.regionOf(host.depot())))
                .filter(host -> MovePlan.mayBeLedFrom(topology, host, region))
                .toList();
    }

    /** Plans that depot's next few hosts, and says whether it has its whole share already. */
    boolean step(int depot) {
        // Scattered, so that neighbours, whom a fault makes busy together, get different leaders.
        List<Host> others = within(topology, topology.regionOf(depot)).stream()
                .filter(host -> host.depot() != depot && !host.draining())
                .sorted(Comparator.comparingInt(host -> host.name().hashCode() * 0x9E3779B9))
                .toList();
        int room = Layout.DISTRICT_HOSTS - topology.district(depot).size();
        if (room <= 0 || others.stream().noneMatch(host -> plan.evensOut(host, depot))) {
            return plan.moves().isEmpty() && others.stream().allMatch(host -> survey.knows(host.depot()));
        }
        long enough = plan.total(depot)
                + topology.depots().stream().mapToLong(plan::total).sum()
                        / topology.depots().size()
                        / LEAST_STEPS;
        for (; room > 0 && plan.total(depot) <= enough && survey.depot(depot).busy() < HostMoves.HOT; room--) {
            Optional<Host> next = others.stream()
                    .filter(host -> movable.test(host) && plan.evensOut(host, depot))
                    .max(Comparator.comparingLong(host -> plan.total(host.depot())));
            if (next.isEmpty()) {
                break;
            }
            plan.add(next.get(), depot);
        }
        return false;
    }

    Map<Host, Integer> moves() {
        return plan.moves();
    }
}
