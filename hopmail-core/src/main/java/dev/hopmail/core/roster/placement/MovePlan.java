package dev.hopmail.core.roster.placement;

import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.Topology;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Moves of hosts as they are being chosen, and each district's work once they have been made. */
final class MovePlan {
    private final Topology topology;
    private final ToLongFunction<Host> weight;
    private final Map<Integer, Long> totals = new HashMap<>();
    private final Map<Host, Integer> moves = new LinkedHashMap<>();

    MovePlan(Topology topology, ToLongFunction<Host> weight) {
        this.topology = topology;
        this.weight = weight;
    }

    /** A near quorum ties a district's fate to one region, so only an operator moves hosts into or out of that region. */
    static boolean mayBeLedFrom(Topology topology, Host host, String region) {
        List<String> near = topology.map().quorums().near();
        return host.region().equals(region) || !(near.contains(region) || near.contains(host.region()));
    }

    /** The same for a depot, whose quorum follows its hosts' region. */
    boolean mayJoin(Host host, int depot) {
        return topology.map().quorums().near().isEmpty()
                || (mayBeLedFrom(topology, host, topology.regionOf(depot))
                        && topology.district(depot).stream()
                                .allMatch(other -> mayBeLedFrom(topology, host, other.region())));
    }

    long weight(Host host) {
        return weight.applyAsLong(host);
    }

    long total(int depot) {
        return totals.computeIfAbsent(
                depot, _ -> topology.district(depot).stream().mapToLong(weight).sum());
    }

    /** Whether the move narrows the gap between two districts, and overshoots by a third of it at most. */
    boolean evensOut(Host host, int target) {
        return !moves.containsKey(host)
                && weight(host) > 0
                && 3 * weight(host) <= 2 * (total(host.depot()) - total(target));
    }

    void add(Host host, int target) {
        totals.put(host.depot(), total(host.depot()) - weight(host));
        totals.put(target, total(target) + weight(host));
        moves.put(host, target);
    }

    /** Each host's new depot. */
    Map<Host, Integer> moves() {
        return moves;
    }
}
