package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.node.Identity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Puts one map's groups and hosts on another's servers, for a restore. The groups have no founders, so an empty disk never
 * founds one anew. An impossible or unsafe plan throws {@link IllegalArgumentException}.
 */
public final class Reseating {
    private final ClusterMap contents;
    private final ClusterMap site;
    private final List<Server> running;
    private final boolean keepsPlaces;

    private Reseating(ClusterMap contents, ClusterMap site, Collection<String> running, boolean keepsPlaces) {
        this.keepsPlaces = keepsPlaces;
        this.contents = contents;
        this.site = site;
        this.running = site.servers().stream()
                .filter(server -> running.contains(server.name())
                        && !contents.revokedServers().contains(server.name()))
                .toList();
    }

    /**
     * Gives the map. Whoever either map revokes stays revoked, and so are the servers that are left behind.
     *
     * @param contents has the groups, hosts, code and era
     * @param site has the servers. Its groups show how large groups are, and which servers take depots, homes or nothing.
     * @param running those of its servers that can be given groups now
     */
    public static ClusterMap of(ClusterMap contents, ClusterMap site, Collection<String> running) {
        return new Reseating(contents, site, running, true).map();
    }

    /** The same for a site that has only been planned, so that its groups' numbers mean nothing. */
    public static ClusterMap onto(ClusterMap contents, ClusterMap planned) {
        return new Reseating(
                        contents,
                        planned,
                        planned.servers().stream().map(Server::name).toList(),
                        false)
                .map();
    }

    private ClusterMap map() {
        Stream<String> leftBehind = contents.servers().stream()
                .filter(server ->
                        site.servers().stream().noneMatch(kept -> kept.name().equals(server.name())))
                .map(server -> ClusterMap.revocationOf(new Identity(Identity.Role.SERVER, server.name())));
        List<String> revoked = Stream.of(contents.revoked().stream(), site.revoked().stream(), leftBehind)
                .flatMap(entries -> entries)
                .distinct()
                .toList();
        Set<String> barred = Set.copyOf(revoked);
        List<Host> hosts = contents.hosts().stream()
                .filter(host ->
                        !barred.contains(ClusterMap.revocationOf(new Identity(Identity.Role.HOST, host.name()))))
                .toList();
        List<Group> groups = groups(hosts);
        // A region whose servers are all off must not stop the restore that its loss calls for. Nor must the wish for
        // near quorums: these groups are spread, and the roster brings them near once it can.
        Placement.check(
                with(running, groups, hosts, revoked).with(Quorums.AS_PLACED),
                groups.stream()
                        .filter(group -> !keepsItsPlace(group.id(), group.kind()))
                        .toList());
        List<Server> servers = site.servers().stream()
                .filter(server -> !contents.revokedServers().contains(server.name()))
                .toList();
        ClusterMap map = with(servers, groups, hosts, revoked).asDrill(site.drill());
        Consistency.check(map);
        if (!Sites.shortfall(map).isEmpty()) {
            throw new IllegalArgumentException("the layout " + Sites.LAYOUT + " needs two running servers at each site."
                    + " To give it up, add --machines with a list that has no layout line");
        }
        return map;
    }

    private ClusterMap with(List<Server> servers, List<Group> groups, List<Host> hosts, List<String> revoked) {
        return contents.reseated(servers, groups, hosts, revoked)
                .asTwoSites(site.twoSites())
                .replacingAfter(site.replaceAfterSeconds())
                .with(new Quorums(site.groupSize(), site.quorums().near()));
    }

    private List<Group> groups(List<Host> hosts) {
        List<Group> placed = new ArrayList<>();
        for (Group group : contents.groups()) {
            if (keepsItsPlace(group.id(), group.kind())) {
                placed.add(seated(group, new Topology(site).members(group.id())));
            }
        }
        Spreader spreader = new Spreader(placed, hosts);
        // Depots choose first, since mail stops with them and mostly does not with a home.
        for (Kind kind : List.of(Kind.DEPOT, Kind.HOME, Kind.ROSTER)) {
            List<Server> pool = pool(kind);
            for (Group group : contents.groups()) {
                if (group.kind() == kind && !keepsItsPlace(group.id(), kind)) {
                    String region = hosts.stream()
                            .filter(host -> host.depot() == group.id())
                            .map(Host::region)
                            .findFirst()
                            .orElse(null);
                    placed.add(seated(group, spreader.choose(pool, groupSize(), region)));
                }
            }
        }
        placed.sort(Comparator.comparingInt(Group::id));
        return List.copyOf(placed);
    }

    private boolean keepsItsPlace(int id, Kind kind) {
        return keepsPlaces
                && site.groups().stream()
                        .anyMatch(group -> group.id() == id
                                && group.kind() == kind
                                && group.members().stream().allMatch(this::runs));
    }

    private boolean runs(String name) {
        return running.stream().anyMatch(server -> server.name().equals(name));
    }

    private static Group seated(Group group, List<String> members) {
        return new Group(group.id(), group.kind(), members, List.of(), List.of());
    }

    /** On too few machines groups start smaller, and the roster enlarges them once more servers run. */
    private int groupSize() {
        long places = running.stream()
                .map(site.trial() ? Server::name : Server::machine)
                .distinct()
                .count();
        return Math.clamp(places, Quorums.LEAST_SIZE, site.groupSize());
    }

    /** The servers that have such groups at the site. If one of them is off, spares help out, and then any others. */
    private List<Server> pool(Kind kind) {
        Set<String> usual = serversOf(group -> (group.kind() == Kind.HOME) == (kind == Kind.HOME));
        Set<String> busy = serversOf(_ -> true);
        boolean allRun = usual.stream().allMatch(this::runs);
        List<Server> pool = running.stream()
                .filter(server -> usual.contains(server.name()) || (!allRun && !busy.contains(server.name())))
                .toList();
        return pool.size() >= groupSize() ? pool : running;
    }

    private Set<String> serversOf(Predicate<Group> which) {
        return site.groups().stream()
                .filter(which)
                .flatMap(Group::pool)
                .filter(name ->
                        site.servers().stream().anyMatch(server -> server.name().equals(name)))
                .collect(Collectors.toSet());
    }
}
