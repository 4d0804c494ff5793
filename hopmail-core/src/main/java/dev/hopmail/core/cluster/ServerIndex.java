package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A map's servers, groups and revocations, indexed. Immutable, and shared by the maps that follow until one changes any of those. */
final class ServerIndex {
    final Map<String, Server> servers = new HashMap<>();
    final Map<Integer, Group> groups = new HashMap<>();
    final Map<String, List<Integer>> depotsByServer = new HashMap<>();
    final Map<String, Integer> groupsByServer = new HashMap<>();
    final List<Integer> homes;
    final List<Integer> depots;
    final List<String> revokedServers;
    final Set<String> revoked;
    final Admissions admissions;
    final long digest;
    final long footprint;
    final Sites sites;

    ServerIndex(ClusterMap map) {
        sites = Sites.of(map);
        map.servers().forEach(server -> servers.put(server.name(), server));
        map.groups().forEach(group -> groups.put(group.id(), group));
        map.groups().forEach(group -> group.members().forEach(server -> groupsByServer.merge(server, 1, Integer::sum)));
        homes = ids(map, ClusterMap.Kind.HOME);
        depots = ids(map, ClusterMap.Kind.DEPOT);
        depots.forEach(depot -> members(depot)
                .forEach(server -> depotsByServer
                        .computeIfAbsent(server, _ -> new ArrayList<>())
                        .add(depot)));
        revokedServers = Fence.serversToShun(map);
        revoked = Set.copyOf(map.revoked());
        admissions = new Admissions(revoked);
        digest = Digests.ofAllButHosts(map);
        footprint = (long) Footprint.AGENT
                        * (1 + map.servers().size() + map.groups().size())
                + map.revoked().stream()
                        .mapToLong(entry -> Footprint.NAME + 2 * Footprint.ofTexts(entry))
                        .sum();
    }

    private static List<Integer> ids(ClusterMap map, ClusterMap.Kind kind) {
        return map.groups().stream()
                .filter(group -> group.kind() == kind)
                .map(Group::id)
                .sorted()
                .toList();
    }

    List<String> members(int group) {
        Group found = groups.get(group);
        return found == null ? List.of() : found.members();
    }
}
