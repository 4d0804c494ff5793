package dev.hopmail.testkit;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.sim.cluster.SimCluster;
import java.util.List;
import java.util.stream.Stream;

/** Tells from the depots' status whether anything is still under way. */
final class Lull {
    private Lull() {}

    static boolean in(SimCluster cluster) {
        List<DepotStatus> depots = depots(cluster).toList();
        if (depots.size() < cluster.founding().depots().size()) {
            return false;
        }
        return depots.stream().allMatch(depot -> {
            boolean stranded = depot.hosts().stream()
                    .anyMatch(host ->
                            host.agents() > 0 && !cluster.host(host.name()).ready());
            // Work that is parked or has raised an alert waits for an operator, and not for time.
            boolean parked = depot.hosts().stream().anyMatch(host -> host.parked() > 0);
            long work = depot.alerts().isEmpty() && !parked ? depot.mailbox() + depot.outbox() + depot.effects() : 0;
            return !stranded && depot.parcels() + work == 0;
        });
    }

    /** Not counting those that are parked. */
    static int agentsOn(SimCluster cluster, String name) {
        return depots(cluster)
                .flatMap(depot -> depot.hosts().stream())
                .filter(host -> host.name().equals(name))
                .mapToInt(DepotStatus.HostStatus::agents)
                .sum();
    }

    static Stream<DepotStatus.Alert> alerts(SimCluster cluster) {
        return depots(cluster).flatMap(depot -> depot.alerts().stream());
    }

    private static Stream<DepotStatus> depots(SimCluster cluster) {
        return cluster.founding().depots().stream()
                .flatMap(depot -> cluster.leader(depot).stream())
                .flatMap(leader -> Stream.ofNullable(leader.depotStatus()));
    }
}
