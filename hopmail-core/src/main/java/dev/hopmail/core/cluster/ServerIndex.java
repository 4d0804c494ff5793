package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.store.Footprint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A map's servers, groups and revocations, indexed. Immutable, and shared by the maps that follow until one changes any of those. */
final class ServerIndex {
    final Map<String, Server> servers = new HashMap<>();
    final Map<Integer, Group> groups = new HashMap<>();
    final Map<String, List<Integer>> depotsByServer = new HashMap<>();
    final Map<String, Integer> groupsByServer = new HashMap<>();
    /** By group, a version of the map from which on it has not changed. */
    final Map<Integer, Long> groupsSince = new HashMap<>();

    final Set<String> forDepots = new HashSet<>();
    final Set<String> inService = new HashSet<>();
    final List<Integer> homes;
    final List<Integer> depots;
    final List<String> revokedServers;
    final Set<String> revoked;
    final int revocations;
    final Admissions admissions;
    final long digest;
    final long footprint;
    final Sites sites;

    /** {@code before} is that of the map just before, if that is known. */
    ServerIndex(ClusterMap map, @Nullable ServerIndex before) {
        sites = Sites.of(map);
        map.servers().forEach(server -> servers.put(server.name(), server));
        map.groups().forEach(group -> groups.put(group.id(), group));
        map.groups().forEach(group -> group.members().forEach(server -> groupsByServer.merge(server, 1, Integer::sum)));
        for (Group group : map.groups()) {
            groupsSince.put(
                    group.id(),
                    before != null && group.equals(before.groups.get(group.id()))
                            ? before.groupsSince.getOrDefault(group.id(), map.version())
                            : map.version());
            List<String> pool = group.pool().filter(servers::containsKey).toList();
            inService.addAll(pool);
            forDepots.addAll(group.kind() == ClusterMap.Kind.DEPOT ? pool : List.of());
        }
        homes = ids(map, ClusterMap.Kind.HOME);
        depots = ids(map, ClusterMap.Kind.DEPOT);
        depots.forEach(depot -> members(depot)
                .forEach(server -> depotsByServer
                        .computeIfAbsent(server, _ -> new ArrayList<>())
                        .add(depot)));
        revokedServers = Fence.serversToShun(map);
        revoked = Set.copyOf(map.revoked());
        revocations = PolicyRuns.count(map.revoked());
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
