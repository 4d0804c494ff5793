package dev.hopmail.core.cluster;

import dev.hopmail.core.node.Identity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterMap} indexed for lookups. Immutable, so a process shares one. */
public final class Topology {
    private final ClusterMap map;
    private final Map<String, ClusterMap.Server> servers = new HashMap<>();
    private final Map<String, ClusterMap.Host> hosts = new HashMap<>();
    private final Map<Integer, ClusterMap.Group> groups = new HashMap<>();
    private final Map<Integer, List<ClusterMap.Host>> districts = new HashMap<>();
    private final List<ClusterMap.Host> moving;
    private final List<Integer> homes;
    private final List<Integer> depots;
    private final List<String> revokedServers;
    private final Set<String> revoked;

    public Topology(ClusterMap map) {
        this.map = map;
        map.servers().forEach(server -> servers.put(server.name(), server));
        map.groups().forEach(group -> groups.put(group.id(), group));
        for (ClusterMap.Host host : map.hosts()) {
            hosts.put(host.name(), host);
            districts.computeIfAbsent(host.depot(), _ -> new ArrayList<>()).add(host);
        }
        moving = map.hosts().stream().filter(host -> host.move() != null).toList();
        homes = ids(ClusterMap.Kind.HOME);
        depots = ids(ClusterMap.Kind.DEPOT);
        revokedServers = map.revokedServers();
        revoked = Set.copyOf(map.revoked());
    }

    private List<Integer> ids(ClusterMap.Kind kind) {
        return map.groups().stream()
                .filter(group -> group.kind() == kind)
                .map(ClusterMap.Group::id)
                .sorted()
                .toList();
    }

    public ClusterMap map() {
        return map;
    }

    public ClusterMap.@Nullable Server server(String name) {
        return servers.get(name);
    }

    public ClusterMap.@Nullable Host host(String name) {
        return hosts.get(name);
    }

    public boolean revokes(Identity identity) {
        return !revoked.isEmpty() && revoked.contains(ClusterMap.revocationOf(identity));
    }

    /** A host that this map merely lacks may be newer than the map. */
    public boolean removedHost(String name) {
        return revokes(new Identity(Identity.Role.HOST, name));
    }

    /** The servers of a group, preferred leader first; empty for a group that this map does not know. */
    public List<String> members(int group) {
        ClusterMap.Group found = groups.get(group);
        return found == null ? List.of() : found.members();
    }

    public List<ClusterMap.Host> district(int depot) {
        return districts.getOrDefault(depot, List.of());
    }

    /** The region of a group's preferred leader. */
    public String regionOf(int group) {
        return Objects.requireNonNull(servers.get(members(group).getFirst())).region();
    }

    /** The hosts that are changing district. */
    public List<ClusterMap.Host> movingHosts() {
        return moving;
    }

    /** A depot's district, and the hosts that have not quite left it. */
    public List<ClusterMap.Host> districtAndLeavers(int depot) {
        return Stream.concat(district(depot).stream(), moving.stream().filter(host -> host.movingFrom() == depot))
                .toList();
    }

    public List<Integer> homes() {
        return homes;
    }

    public List<Integer> depots() {
        return depots;
    }

    /** An agent's permanent home. The function is part of the disk format. */
    public int homeOf(String agent) {
        return homes.get(Math.floorMod((agent.hashCode() * 0x9E3779B97F4A7C15L) >>> 32, homes.size()));
    }

    /** All that a host needs to know, or null if it is not in the cluster. */
    public @Nullable District districtOf(String host) {
        ClusterMap.Host found = hosts.get(host);
        if (found == null) {
            return null;
        }
        List<ClusterMap.Server> members = members(found.depot()).stream()
                .map(name -> Objects.requireNonNull(servers.get(name)))
                .toList();
        return new District(map.version(), found.depot(), members, map.bundle(), revokedServers, found.draining());
    }
}
