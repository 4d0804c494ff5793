package dev.hopmail.testkit;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.depot.leader.host.Parking;
import dev.hopmail.core.depot.leader.query.Census;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import java.util.stream.Stream;

/** Tells from the depots' leaders whether anything is still under way. */
final class Lull {
    private static final int FAILING_ATTEMPTS = 3;

    private Lull() {}

    static boolean in(SimCluster cluster) {
        List<DepotStatus> depots = depots(cluster).toList();
        Policy policy = cluster.topology().map().rules();
        return depots.size() == cluster.founding().depots().size()
                && depots.stream().noneMatch(depot -> depot.parcels() > 0 || hasStranded(cluster, depot))
                && leaders(cluster).flatMap(SimServer.Running::agents).noneMatch(agent -> hasWork(agent, policy));
    }

    private static boolean hasStranded(SimCluster cluster, DepotStatus depot) {
        return depot.hosts().stream()
                .anyMatch(
                        host -> host.agents() > 0 && !cluster.host(host.name()).ready());
    }

    /** Work that is parked, lacks an approval or has raised an alert waits for an operator, and not for time. */
    private static boolean hasWork(Resident agent, Policy policy) {
        if (agent.session == null || agent.health.isPaused() || Parking.parked(agent)) {
            return false;
        }
        if (agent.arrival != null) {
            // A large agent loads for longer than the quiet that ends a wait.
            return true;
        }
        Stream<Effects.Pending> heads = agent.effects.headStream().filter(effect -> !effect.awaitsApproval(policy));
        return Census.hasAlerts(agent)
                ? heads.anyMatch(
                        effect -> !effect.unknown() && effect.attempts().made() < FAILING_ATTEMPTS)
                : agent.mailbox().waiting() + agent.outbox().size() > 0
                        || heads.findAny().isPresent();
    }

    /** Not counting those that are parked. */
    static int agentsOn(SimCluster cluster, String name) {
        return depots(cluster)
                .flatMap(depot -> depot.hosts().stream())
                .filter(host -> host.name().equals(name))
                .mapToInt(DepotStatus.HostStatus::agents)
                .sum();
    }

    static boolean pausedUnderCanary(SimCluster cluster, String name) {
        return leaders(cluster)
                .flatMap(SimServer.Running::agents)
                .anyMatch(agent -> agent.name.equals(name) && agent.health.canary() != 0);
    }

    static Stream<DepotStatus.Alert> alerts(SimCluster cluster) {
        return depots(cluster).flatMap(depot -> depot.alerts().stream());
    }

    private static Stream<DepotStatus> depots(SimCluster cluster) {
        return leaders(cluster).flatMap(leader -> Stream.ofNullable(leader.depotStatus()));
    }

    private static Stream<SimServer.Running> leaders(SimCluster cluster) {
        return cluster.founding().depots().stream().flatMap(depot -> cluster.leader(depot).stream());
    }
}
