package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The two-site layout: every group has four members, two at each site, so any three that commit include both sites. The sites
 * are the servers' two regions, or the two buildings of their one region.
 */
public final class Sites {
    public static final String LAYOUT = "two-sites";
    public static final int GROUP_SIZE = 4;
    public static final int MEMBERS_AT_EACH = GROUP_SIZE / 2;
    /** Of a cluster with any other layout. */
    public static final Sites NONE = new Sites(_ -> "", List.of());

    private final Function<Server, String> place;
    private final Map<String, String> byServer;
    private final List<String> names;

    private Sites(Function<Server, String> place, List<Server> servers) {
        this.place = place;
        byServer = servers.stream().collect(Collectors.toMap(Server::name, place, (first, _) -> first));
        names = byServer.values().stream().distinct().sorted().toList();
    }

    /** None also after a restore onto servers that cannot have the layout. */
    public static Sites of(ClusterMap map) {
        if (!map.twoSites() || map.groupSize() != GROUP_SIZE) {
            return NONE;
        }
        Sites sites = among(map.servers());
        return sites.suffice() ? sites : NONE;
    }

    /** The groups that lack two members at each site, if the map has been declared to have the layout. */
    public static List<ClusterMap.Group> shortfall(ClusterMap map) {
        Sites sites = of(map);
        return map.groups().stream()
                .filter(group -> map.twoSites()
                        && (!sites.exist()
                                || group.members().size() != GROUP_SIZE
                                || sites.misplaced(group.members()) > 0))
                .toList();
    }

    /** Refuses servers that cannot have the layout. */
    public static void check(List<Server> servers) {
        Sites sites = among(servers);
        if (!sites.suffice()) {
            throw new IllegalArgumentException("the layout " + LAYOUT + " needs servers in exactly two regions, or at"
                    + " exactly two sites of one region, with at least " + MEMBERS_AT_EACH + " at each. It has "
                    + sites.counts().entrySet().stream()
                            .map(held -> held.getValue()
                                    + (held.getKey().isEmpty() ? " with no site" : " at ")
                                    + held.getKey())
                            .collect(Collectors.joining(", ")));
        }
    }

    /** For a host, which has no map: those of a group's servers that are at that site, or all if none is. */
    public static List<Server> serving(String site, List<Server> members) {
        Sites sites = site.isEmpty() ? NONE : among(members);
        return sites.names.contains(site)
                ? members.stream()
                        .filter(server -> sites.of(server.name()).equals(site))
                        .toList()
                : members;
    }

    /** Whether those members of a group are placed as in the layout, for one who has no map. */
    public static boolean areTwo(List<Server> members) {
        return among(members).suffice();
    }

    private static Sites among(List<Server> servers) {
        boolean oneRegion = servers.stream().map(Server::region).distinct().count() == 1;
        return new Sites(oneRegion ? Server::site : Server::region, servers);
    }

    private Map<String, Long> counts() {
        return byServer.values().stream()
                .collect(Collectors.groupingBy(site -> site, TreeMap::new, Collectors.counting()));
    }

    private boolean suffice() {
        return names.size() == 2
                && !names.contains("")
                && counts().values().stream().allMatch(count -> count >= MEMBERS_AT_EACH);
    }

    public boolean exist() {
        return !names.isEmpty();
    }

    public List<String> names() {
        return names;
    }

    public String otherThan(String site) {
        return names.get(names.getFirst().equals(site) ? 1 : 0);
    }

    /** By server's name. */
    public Map<String, String> byServer() {
        return byServer;
    }

    /** Empty if the map lacks that server. */
    public String of(String server) {
        return byServer.getOrDefault(server, "");
    }

    /** Those of the servers that are at that site, or all if it is empty. */
    public List<String> at(String site, List<String> servers) {
        return site.isEmpty()
                ? servers
                : servers.stream().filter(server -> of(server).equals(site)).toList();
    }

    /** Those servers with the sites taking turns, so that a caller who tries them in order does not wait for all of a dead site. */
    List<Server> alternating(List<Server> servers) {
        if (!exist()) {
            return servers;
        }
        Map<String, Integer> counted = new HashMap<>();
        Map<String, Integer> turns = new HashMap<>();
        servers.forEach(server -> turns.put(server.name(), counted.merge(of(server.name()), 1, Integer::sum)));
        return servers.stream()
                .sorted(Comparator.comparing(server -> turns.getOrDefault(server.name(), 0)))
                .toList();
    }

    /** How many of a group's members would have to change site. */
    int misplaced(List<String> members) {
        return names.stream()
                .mapToInt(site -> Math.max(0, at(site, members).size() - MEMBERS_AT_EACH))
                .sum();
    }

    /** Refuses a new server that would end the layout. */
    public void checkNewcomer(ClusterMap map, Server server) {
        boolean knownRegion =
                map.servers().stream().anyMatch(other -> other.region().equals(server.region()));
        if (exist() && !(knownRegion && names.contains(place.apply(server)))) {
            throw refusal("a server at a third site");
        }
    }

    public IllegalArgumentException refusal(String what) {
        return new IllegalArgumentException("the layout " + LAYOUT + " keeps two members of every group at "
                + String.join(" and two at ", names) + ", so it cannot have " + what);
    }
}
