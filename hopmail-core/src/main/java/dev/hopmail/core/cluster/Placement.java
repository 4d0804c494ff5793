package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The rules that keep one failure from costing a group its majority. A trial cluster, all on one machine, cannot
 * follow them and is let off.
 */
public final class Placement {
    private final boolean trial;
    private final Map<String, Server> servers = new HashMap<>();
    private final Set<String> regions = new HashSet<>();
    private final Set<String> hostMachines = new HashSet<>();
    // Thousands of groups share a few sets of machines, so each set is judged once, under one group's label.
    private final Map<Set<String>, String> homes = new LinkedHashMap<>();
    private final Map<Set<String>, String> depots = new LinkedHashMap<>();

    private Placement(ClusterMap map) {
        trial = map.trial();
        for (Server server : map.servers()) {
            servers.put(server.name(), server);
            // A region's last server can leave without a successor there only once its hosts have gone too.
            if (!map.retiring().contains(server.name())
                    || map.hosts().stream().anyMatch(host -> host.region().equals(server.region()))) {
                regions.add(server.region());
            }
        }
        map.hosts().forEach(host -> hostMachines.add(host.machine()));
        for (Group group : map.groups()) {
            if (group.kind() != Kind.ROSTER) {
                (group.kind() == Kind.HOME ? homes : depots).putIfAbsent(machinesOf(group), group.label());
            }
        }
    }

    /**
     * Refuses an unsafe map.
     *
     * @param placed the groups that are new or have new members. Others are not held to the spread over regions, or
     *     the first server of a third region could never be added.
     * @throws IllegalArgumentException saying what failure the map would not survive
     */
    public static void check(ClusterMap map, Collection<Group> placed) {
        check(map, placed, List.of());
    }

    /** The same, but a group need not be better spread than {@code before}, since members move one at a time. */
    public static void check(ClusterMap map, Collection<Group> placed, List<Group> before) {
        Placement rules = new Placement(map);
        for (Group group : placed) {
            rules.checkSpread(
                    group,
                    before.stream()
                            .filter(old -> old.id() == group.id())
                            .mapToLong(rules::fullestRegion)
                            .sum());
        }
        if (!rules.trial) {
            rules.depots.forEach(rules::checkSurvival);
        }
    }

    /** The most members of a group that one region may hold, where servers span that many regions. */
    static int mostInOneRegion(int groupSize, int regions) {
        return regions < 3 ? groupSize : Math.ceilDiv(groupSize, regions);
    }

    private long fullestRegion(Group group) {
        return Collections.max(group.members().stream()
                .collect(Collectors.groupingBy(member -> server(member).region(), Collectors.counting()))
                .values());
    }

    private void checkSpread(Group group, long heldBefore) {
        List<String> members = group.members();
        if ((members.size() != 3 && members.size() != 5) || Set.copyOf(members).size() != members.size()) {
            throw unsafe(group.label() + " needs 3 or 5 different servers, not " + members);
        }
        if (trial) {
            return;
        }
        if (machinesOf(group).size() < members.size()) {
            throw unsafe(group.label() + " would have two of " + members + " on one machine; it needs servers on "
                    + members.size() + " machines");
        }
        Map<String, Integer> byRegion = new HashMap<>();
        for (String member : members) {
            String region = server(member).region();
            int held = byRegion.merge(region, 1, Integer::sum);
            if (held > Math.max(heldBefore, mostInOneRegion(members.size(), regions.size()))) {
                throw unsafe(group.label() + " would have " + held + " of " + members + " in region " + region
                        + "; add a server in a region that it does not use");
            }
        }
    }

    /** A depot keeps its majority after losing any host's machine and any minority of any home. */
    private void checkSurvival(Set<String> depot, String depotLabel) {
        int spare = (depot.size() - 1) / 2;
        for (String machine : depot) {
            if (!hostMachines.contains(machine)) {
                continue;
            }
            homes.forEach((home, homeLabel) -> {
                long shared = depot.stream()
                        .filter(other -> !other.equals(machine) && home.contains(other))
                        .count();
                if (1 + Math.min(shared, (home.size() - 1) / 2) > spare) {
                    throw unsafe(depotLabel + " would lose its majority with machine " + machine
                            + ", which also runs hosts, and a minority of " + homeLabel
                            + "; keep servers off hosts' machines, or give homes servers of their own");
                }
            });
        }
    }

    private Set<String> machinesOf(Group group) {
        return group.members().stream()
                .map(name -> server(name).machine())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Server server(String name) {
        Server server = servers.get(name);
        if (server == null) {
            throw new IllegalArgumentException("there is no server named " + name);
        }
        return server;
    }

    private static IllegalArgumentException unsafe(String why) {
        return new IllegalArgumentException("unsafe placement: " + why);
    }
}
