package dev.hopmail.sim.overload;

import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.world.SimMachine;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Cuts a region of a {@link Fleet} off, and tells the agents that this hits from bystanders as the bench does. */
final class DarkRegion implements Observer {
    static final String REGION = "region-1";

    /** By agent, when it left a host elsewhere for one of the region, in nanoseconds from the cut. 0 if it was on its way then. */
    final Map<String, Long> hoppedIn = new HashMap<>();

    private final Fleet fleet;
    private final List<Team> teams;
    private final Set<String> hit = new HashSet<>();
    private final Set<String> hosts;
    private long cutAt = Long.MAX_VALUE / 2;

    DarkRegion(Fleet fleet, Team... teams) {
        this.fleet = fleet;
        this.teams = List.of(teams);
        hosts = fleet.hosts.stream()
                .filter(host -> isDark(fleet.cluster.host(host).machine()))
                .collect(Collectors.toSet());
        fleet.cluster.observe(this);
    }

    private static boolean isDark(SimMachine machine) {
        return machine.region().equals(REGION);
    }

    /** Until the returned action is run. */
    Runnable cut() {
        return cut(_ -> true);
    }

    /** The same for only some of its machines. */
    Runnable cut(Predicate<SimMachine> which) {
        cutAt = fleet.now();
        Map<Boolean, List<SimMachine>> sides = fleet.cluster.machines().stream()
                .collect(Collectors.partitioningBy(machine -> isDark(machine) && which.test(machine)));
        hoppedIn.keySet().removeIf(agent -> hosts.contains(fleet.traffic.hostOf(agent)));
        Predicate<Integer> beheaded = group -> sides.get(true)
                .contains(fleet.cluster.leadingServer(group).orElseThrow().machine());
        teams.stream()
                .flatMap(team -> IntStream.range(0, team.size).mapToObj(team::agent))
                .filter(agent -> hosts.contains(fleet.traffic.hostOf(agent))
                        || beheaded.test(fleet.depotOf(fleet.traffic.hostOf(agent)))
                        || beheaded.test(fleet.cluster.founding().homeOf(agent)))
                .forEach(hit::add);
        return fleet.cluster.network().partition(sides.get(true), sides.get(false), true);
    }

    @Override
    public void hopReached(HopStep step, Hop hop) {
        if (step != HopStep.COMMITTED) {
            return;
        }
        if (hosts.contains(hop.toHost()) && !hosts.contains(hop.fromHost())) {
            hoppedIn.put(hop.agent(), Math.max(0, fleet.now() - cutAt));
        } else if (fleet.now() < cutAt) {
            hoppedIn.remove(hop.agent());
        }
    }

    boolean amongBystanders(TrafficLog.Applied message) {
        return !hit.contains(message.sender()) && !hit.contains(message.receiver());
    }
}
