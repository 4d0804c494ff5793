package dev.hopmail.core.cluster;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.store.Footprint;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterMap} indexed for lookups. Immutable, so a process shares one. */
public final class Topology {
    private final ClusterMap map;
    private final ServerIndex index;
    private final HostIndex hosts;
    private final MapStamp stamp;
    /** It is 0 until any thread has asked. */
    private volatile long footprint;

    /** Null until any thread has asked. */
    private volatile @Nullable Map<String, List<CreationGrant>> grantsBySender;

    private volatile @Nullable Set<String> grantedSources;

    /** By depot, a version from which on nothing has changed that all of its hosts are told. */
    private final Map<Integer, Long> unchangedSince;

    public Topology(ClusterMap map) {
        this(
                map,
                new ServerIndex(map, null),
                new HostIndex(HostIndex.EMPTY, map.hosts(), map.version()),
                new HashMap<>());
        noteChanged();
    }

    private Topology(ClusterMap map, ServerIndex index, HostIndex hosts, Map<Integer, Long> unchangedSince) {
        this.map = map;
        this.index = index;
        this.hosts = hosts;
        this.unchangedSince = unchangedSince;
        stamp = new MapStamp(map.version(), index.digest + hosts.digest());
    }

    /** Of each depot that is not known to be unchanged. */
    private void noteChanged() {
        index.depots.forEach(depot -> unchangedSince.putIfAbsent(depot, map.version()));
    }

    /** The next map, with {@code changes} as in a {@link MapEdit}. Unless a host leaves, no unchanged one is looked at. */
    public Topology edited(ClusterMap changes) {
        HostIndex nextHosts =
                changes.hosts().isEmpty() ? hosts : new HostIndex(hosts, changes.hosts(), changes.version());
        Set<String> removed = Set.copyOf(changes.removedHosts());
        if (!removed.isEmpty()) {
            nextHosts = new HostIndex(nextHosts, removed);
        }
        List<String> gone = changes.revokedServers();
        List<ClusterMap.Server> servers = merged(map.servers(), changes.servers(), ClusterMap.Server::name);
        ClusterMap nextMap = changes.withLists(
                gone.isEmpty()
                        ? servers
                        : servers.stream()
                                .filter(server -> !gone.contains(server.name()))
                                .toList(),
                merged(map.groups(), changes.groups(), ClusterMap.Group::id),
                nextHosts.all(),
                changes.retiring(),
                PolicyRuns.folded(merged(map.revoked(), changes.revoked(), entry -> entry), changes.revoked()));
        boolean sameServers = changes.servers().isEmpty()
                && changes.groups().isEmpty()
                && changes.revoked().isEmpty();
        boolean sameSettings = settings(changes).equals(settings(map));
        if (sameServers && sameSettings) {
            return new Topology(nextMap, index, nextHosts, unchangedSince);
        }
        Topology next = new Topology(
                nextMap, sameServers ? index : new ServerIndex(nextMap, index), nextHosts, new HashMap<>());
        if (sameSettings && gone.isEmpty() && next.index.revokedServers.equals(index.revokedServers)) {
            unchangedSince.forEach((depot, since) -> {
                if (serversOf(depot).equals(next.serversOf(depot))) {
                    next.unchangedSince.put(depot, since);
                }
            });
        }
        next.noteChanged();
        return next;
    }

    /** As {@link PolicyRuns#count}. */
    public int revocations() {
        return index.revocations;
    }

    /** True only if the two have the same servers, groups and revocations, and always if edits of nothing else led from one to the other. */
    public boolean sharesServersWith(Topology other) {
        return index == other.index;
    }

    /** No host is told of grants or of the policy. */
    private static ClusterMap settings(ClusterMap map) {
        return map.withLists(List.of(), List.of(), List.of(), List.of(), List.of())
                .granting(List.of())
                .withPolicy(null)
                .numbered(0);
    }

    private static <T> List<T> merged(List<T> old, List<T> changed, Function<T, Object> key) {
        if (changed.isEmpty()) {
            return old;
        }
        Map<Object, T> byKey = new LinkedHashMap<>();
        Stream.concat(old.stream(), changed.stream()).forEach(item -> byKey.put(key.apply(item), item));
        return List.copyOf(byKey.values());
    }

    private List<ClusterMap.Server> serversOf(int group) {
        return members(group).stream()
                .flatMap(name -> Stream.ofNullable(index.servers.get(name)))
                .toList();
    }

    public Sites sites() {
        return index.sites;
    }

    public MapStamp stamp() {
        return stamp;
    }

    /** How many hosts are not draining. */
    public int hostsInService() {
        return hosts.inService();
    }

    public ClusterMap.@Nullable Group group(int id) {
        return index.groups.get(id);
    }

    /** The depots that may have, or have had, an agent. */
    public List<Integer> usedDepots() {
        return map.usedGroups().stream()
                .filter(group -> group.kind() == ClusterMap.Kind.DEPOT)
                .map(ClusterMap.Group::id)
                .sorted()
                .toList();
    }

    /** The heap that it takes with its map, and with the edits that a {@link MapHistory} keeps. */
    public long footprint() {
        if (footprint == 0) {
            long all = index.footprint + hosts.footprint() + map.rules().footprint();
            for (CreationGrant grant : map.grants()) {
                all += Footprint.ITEM
                        + Footprint.ofTexts(grant.sender(), grant.type(), grant.prefix() + grant.source());
            }
            footprint = all;
        }
        return footprint;
    }

    /** Whether a grant names that very source. */
    public boolean isGranted(String source) {
        Set<String> known = grantedSources;
        if (known == null) {
            known = map.grants().stream().map(CreationGrant::source).collect(Collectors.toSet());
            grantedSources = known;
        }
        return known.contains(source);
    }

    /** Each event of a device asks, and a fleet may have thousands of grants. */
    public Stream<CreationGrant> grantsOf(String sender) {
        Map<String, List<CreationGrant>> known = grantsBySender;
        if (known == null) {
            known = map.grants().stream().collect(Collectors.groupingBy(CreationGrant::sender));
            grantsBySender = known;
        }
        return known.getOrDefault(sender, List.of()).stream();
    }

    public ClusterMap map() {
        return map;
    }

    public ClusterMap.@Nullable Server server(String name) {
        return index.servers.get(name);
    }

    public ClusterMap.@Nullable Host host(String name) {
        return hosts.host(name);
    }

    /** Empty if it has no such host. */
    public String regionOfHost(String name) {
        ClusterMap.Host host = host(name);
        return host == null ? "" : host.region();
    }

    /** Whether a hold with that scope covers some command of that host. An empty name stands for any host. */
    public boolean mayCover(HoldScope scope, String host) {
        return host.isEmpty() || scope.coversHost(regionOfHost(host), host);
    }

    public boolean revokes(Identity identity) {
        return !index.revoked.isEmpty() && index.revoked.contains(ClusterMap.revocationOf(identity));
    }

    /** Whether it is revoked, or {@linkplain Admissions held}. */
    public boolean bars(Identity identity) {
        return revokes(identity) || index.admissions.holds(identity);
    }

    /** A host that this map merely lacks may be newer than the map. */
    public boolean removedHost(String name) {
        return revokes(new Identity(Identity.Role.HOST, name));
    }

    /** The servers of a group, preferred leader first; empty for a group that this map does not know. */
    public List<String> members(int group) {
        return index.members(group);
    }

    public List<ClusterMap.Host> district(int depot) {
        return hosts.district(depot);
    }

    /** By depot, how many of that region's hosts it has. The depot whose last such host is latest in the map comes last. */
    public SequencedMap<Integer, Integer> districtSizes(String region) {
        return hosts.districtSizes(region);
    }

    /** The region of a group's preferred leader. */
    public String regionOf(int group) {
        return Objects.requireNonNull(index.servers.get(members(group).getFirst()))
                .region();
    }

    /** The hosts that are changing district. */
    public List<ClusterMap.Host> movingHosts() {
        return hosts.moving();
    }

    /** A depot's district, and the hosts that have not quite left it. */
    public List<ClusterMap.Host> districtAndLeavers(int depot) {
        return Stream.concat(
                        district(depot).stream(), movingHosts().stream().filter(host -> host.movingFrom() == depot))
                .toList();
    }

    public List<Integer> homes() {
        return index.homes;
    }

    public List<Integer> depots() {
        return index.depots;
    }

    /** Of how many groups that server is a member. */
    public int groupsOn(String server) {
        return index.groupsByServer.getOrDefault(server, 0);
    }

    /** A version of the map from which on that group has not changed. */
    public long unchangedSince(int group) {
        return index.groupsSince.getOrDefault(group, map.version());
    }

    /** How many servers are {@linkplain #isForDepots for depots}. */
    public int serversWithDepots() {
        return index.forDepots.size();
    }

    /** Whether that server has ever been given a depot. One that loses its last for being slow is still for them. */
    public boolean isForDepots(String server) {
        return index.forDepots.contains(server);
    }

    /** Whether that server has never been given a group. */
    public boolean isSpare(String server) {
        return !index.inService.contains(server);
    }

    /** The depots of which that server is a member. */
    public List<Integer> depotsOn(String server) {
        return index.depotsByServer.getOrDefault(server, List.of());
    }

    /** An agent's permanent home, which also takes its history. The function is part of the disk format. */
    public int homeOf(String agent) {
        return index.homes.get(Math.floorMod(
                (FeedAddress.agentOf(agent).hashCode() * 0x9E3779B97F4A7C15L) >>> 32, index.homes.size()));
    }

    /** Whether {@link #districtOf} may have news for a host that was told its district by the map of that version. */
    public boolean hasNewsFor(String host, long version) {
        ClusterMap.Host found = hosts.host(host);
        return found != null
                && (version < hosts.unchangedSince(host)
                        || version < unchangedSince.getOrDefault(found.depot(), map.version()));
    }

    /** All that a host needs to know, or null if it is not in the cluster. */
    public @Nullable District districtOf(String host) {
        ClusterMap.Host found = hosts.host(host);
        if (found == null) {
            return null;
        }
        List<ClusterMap.Server> members = serversOf(found.depot());
        District.Former former =
                found.move() == null ? null : new District.Former(found.movingFrom(), serversOf(found.movingFrom()));
        return new District(
                map.version(),
                found.depot(),
                members,
                map.bundle(),
                index.revokedServers,
                found.draining(),
                map.canary(),
                former,
                found.rewired());
    }
}
