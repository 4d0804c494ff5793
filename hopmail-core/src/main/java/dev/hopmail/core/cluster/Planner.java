package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a new cluster's first map. The same arguments give the same map. Hosts are {@code host-0}, {@code host-1} and
 * so on, and servers likewise. An impossible or unsafe plan throws {@link IllegalArgumentException}.
 */
public final class Planner {
    public static final String LOCAL_MACHINE = "local";

    private Planner() {}

    /**
     * A trial cluster on one machine, with regions {@code region-0}, {@code region-1} and so on. Each region holds
     * consecutive hosts, and servers go round the regions.
     *
     * @param regionHosts how many hosts each region has
     * @param addresses one for each server
     */
    public static ClusterMap local(
            List<Integer> regionHosts, List<String> addresses, Layout layout, List<String> agentTypes) {
        List<Host> hosts = new ArrayList<>();
        for (int region = 0; region < regionHosts.size(); region++) {
            addHosts(hosts, regionHosts.get(region), "region-" + region, LOCAL_MACHINE);
        }
        List<Server> servers = IntStream.range(0, addresses.size())
                .mapToObj(i ->
                        new Server("server-" + i, addresses.get(i), "region-" + i % regionHosts.size(), LOCAL_MACHINE))
                .toList();
        return plan("local", servers, hosts, layout, agentTypes);
    }

    /**
     * A cluster on those machines, with hosts and servers numbered in their order.
     *
     * @param port that of each machine's first server; each further one is two higher
     */
    public static ClusterMap across(
            String cluster, List<Machine> machines, int port, Layout layout, List<String> agentTypes) {
        List<Host> hosts = new ArrayList<>();
        machines.forEach(machine -> addHosts(hosts, machine.hosts(), machine.region(), machine.name()));
        return plan(cluster, serversOn(machines, port, 0), hosts, layout, agentTypes);
    }

    /** The servers of {@link #across}, numbered from {@code first}. */
    public static List<Server> serversOn(List<Machine> machines, int port, int first) {
        List<Server> servers = new ArrayList<>();
        for (Machine machine : machines) {
            for (int i = 0; i < machine.servers(); i++) {
                String address = Names.address(machine.address(), port + 2 * i);
                servers.add(new Server(
                        "server-" + (first + servers.size()),
                        address,
                        machine.region(),
                        machine.name(),
                        machine.site()));
            }
        }
        return servers;
    }

    private static void addHosts(List<Host> hosts, int count, String region, String machine) {
        for (int i = 0; i < count; i++) {
            hosts.add(new Host("host-" + hosts.size(), region, machine, 0, false));
        }
    }

    /** Divides a total into near-equal parts, the larger first. */
    public static List<Integer> split(int total, int parts) {
        return IntStream.range(0, parts)
                .mapToObj(i -> total / parts + (i < total % parts ? 1 : 0))
                .toList();
    }

    /** Groups and districts for servers and hosts that have their names already. The hosts' depots are ignored. */
    public static ClusterMap plan(
            String cluster, List<Server> servers, List<Host> hosts, Layout layout, List<String> agentTypes) {
        if (servers.size() < layout.leastServers()) {
            throw new IllegalArgumentException("groups of " + layout.groupSize() + " with " + layout.homeServers()
                    + " home servers and " + layout.spares() + " spares need at least " + layout.leastServers()
                    + " servers, not " + servers.size());
        }
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("a cluster needs at least one host");
        }
        List<Server> depotPool = new ArrayList<>(servers);
        takeFromEnd(depotPool, layout.spares());
        List<Server> homePool = layout.homeServers() == 0 ? depotPool : takeFromEnd(depotPool, layout.homeServers());
        boolean headroom = Layout.leavesHeadroom(depotPool.size());
        int serversForAHome = headroom && layout.homeServers() == 0 ? 5 : 1;
        int homes = layout.homes() == 0 ? Math.ceilDiv(homePool.size(), serversForAHome) : layout.homes();

        Spreader firstDraft = new Spreader(List.of(), hosts);
        List<Server> leaders = layout.districtSize() == 0 ? Districts.leaders(depotPool) : depotPool;
        List<Group> depots = new ArrayList<>();
        Map<String, Integer> depotOf = new HashMap<>();
        List<List<Host>> districts = Districts.of(hosts, depotPool, layout);
        Set<String> served = depotPool.stream().map(Server::region).collect(Collectors.toSet());
        // Districts that can be led from their own region choose first, and the rest even out the load.
        IntStream.range(0, districts.size())
                .boxed()
                .sorted(Comparator.comparing(
                        i -> !served.contains(districts.get(i).getFirst().region())))
                .forEachOrdered(i -> {
                    List<Host> district = districts.get(i);
                    int id = 1 + homes + i;
                    depots.add(new Group(
                            id,
                            Kind.DEPOT,
                            firstDraft.choose(
                                    leaders,
                                    layout.groupSize(),
                                    district.getFirst().region())));
                    district.forEach(host -> depotOf.put(host.name(), id));
                });
        boolean anyIdle = headroom && Math.min(leaders.size(), depots.size()) < depotPool.size();
        Spreader spreader = anyIdle ? new Spreader(List.of(), hosts) : firstDraft;
        List<Group> seatedDepots = anyIdle ? spreader.withIdleHeirs(depots, depotPool) : depots;
        // After a black start a home's heir is as likely to be elected as its first member.
        boolean homesIdle = anyIdle && layout.homeServers() == 0 && depots.size() + homes <= depotPool.size();
        List<Group> homeGroups = IntStream.rangeClosed(1, homes)
                .mapToObj(id -> new Group(
                        id,
                        Kind.HOME,
                        homesIdle
                                ? spreader.chooseBeside(depots, homePool, layout.groupSize())
                                : spreader.choose(homePool, layout.groupSize(), null)))
                .toList();
        Group roster = new Group(ClusterMap.ROSTER, Kind.ROSTER, spreader.choose(depotPool, layout.groupSize(), null));
        // Depots choose first, since mail stops with them and mostly does not with a home.
        FollowerSearch search = new FollowerSearch(depotPool, spreader);
        List<Group> groups = new ArrayList<>(search.improve(seatedDepots, anyIdle));
        groups.addAll((layout.homeServers() == 0 ? search : new FollowerSearch(homePool, spreader))
                .improve(homeGroups, homesIdle));
        groups.addAll(search.improve(List.of(roster), false));
        groups.sort(Comparator.comparingInt(Group::id));

        List<Host> seated = hosts.stream()
                .map(host -> host.inDistrict(depotOf.getOrDefault(host.name(), 0)))
                .toList();
        ClusterMap map = new ClusterMap(cluster, 1, List.copyOf(servers), List.copyOf(groups), seated, agentTypes, 0);
        Consistency.check(map);
        new Placement(map).checkSize(layout.groupSize());
        Placement.check(map, map.groups());
        return map;
    }

    /**
     * The plan with groups of four, which outlast a power cut, if the servers allow that and no region's or site's loss would stall more
     * than with three. Otherwise that with three. Six cost too much to be a default: see journal/even-groups.md.
     */
    public static ClusterMap safest(IntFunction<ClusterMap> planOfSize) {
        ClusterMap ofThree = planOfSize.apply(3);
        long regions = ofThree.servers().stream().map(Server::region).distinct().count();
        if (ofThree.trial() || regions == 2 || regions == 3) {
            return ofThree;
        }
        try {
            ClusterMap ofFour = planOfSize.apply(4);
            return sitesNeeded(ofFour) > sitesNeeded(ofThree) ? ofThree : ofFour;
        } catch (IllegalArgumentException tooFewMachines) {
            return ofThree;
        }
    }

    private static long sitesNeeded(ClusterMap plan) {
        return new Placement(plan).sitesNeeded(plan.groups());
    }

    /** That plan for groups of four, held to the layout of {@link Sites}. */
    public static ClusterMap twoSites(ClusterMap plan) {
        Sites.check(plan.servers());
        ClusterMap map = plan.asTwoSites(true);
        Placement.check(map, map.groups());
        return map;
    }

    /** That plan, with a near quorum in every region that has the sites for one. */
    public static ClusterMap near(ClusterMap plan) {
        Set<String> all = plan.servers().stream().map(Server::name).collect(Collectors.toSet());
        ClusterMap wanted = plan.with(new Quorums(0, nearRegions(plan, List.of(), all)));
        List<Group> groups = Reshaper.finished(wanted, all).stream()
                .map(group -> new Group(
                        group.id(),
                        group.kind(),
                        group.members(),
                        group.founders().isEmpty() ? List.of() : group.members(),
                        List.of()))
                .toList();
        return wanted.reseated(plan.servers(), groups, plan.hosts(), plan.revoked());
    }

    /** Those regions, if the servers that are up can give each a near quorum. Given none, all that can have one. */
    public static List<String> nearRegions(ClusterMap map, List<String> asked, Set<String> up) {
        if (Sites.of(map).exist()) {
            throw Sites.of(map).refusal("near quorums");
        }
        List<String> regions = new ArrayList<>(
                asked.isEmpty()
                        ? map.hosts().stream().map(Host::region).distinct().toList()
                        : asked);
        ClusterMap wanted = map.with(new Quorums(map.quorums().size(), List.copyOf(regions)));
        Placement rules = new Placement(wanted);
        List<String> unable = Reshaper.finished(wanted, up).stream()
                .filter(group -> rules.misplaced(group.id(), group.members()) > 0)
                .flatMap(group -> Stream.ofNullable(rules.regionOf(group.id())))
                .filter(regions::contains)
                .distinct()
                .toList();
        regions.removeAll(unable);
        if (regions.isEmpty() || regions.size() < asked.size()) {
            int size = map.groupSize();
            throw new IllegalArgumentException(
                    "a near quorum of %d needs %d running servers in its region, at most %d to a site, and %d elsewhere, unlike %s"
                            .formatted(
                                    size,
                                    Quorums.majority(size),
                                    Quorums.minority(size),
                                    Quorums.minority(size),
                                    Names.summary(unable)));
        }
        return List.copyOf(regions);
    }

    /** Refuses a size that the groups of a running cluster could not reach on the servers that are up. */
    public static void checkResize(ClusterMap map, int size, Set<String> up) {
        new Placement(map).checkSize(Quorums.checkSize(size));
        var _ = Reshaper.finished(map.with(new Quorums(size, map.quorums().near())), up);
    }

    /** Takes servers from the end of the pool, from as many regions and sites as it can while leaving each its share. */
    private static List<Server> takeFromEnd(List<Server> pool, int count) {
        List<Server> taken = new ArrayList<>();
        while (taken.size() < count) {
            Server next = Collections.min(
                    pool.reversed(),
                    mostToSpare(pool, taken, Server::region)
                            .thenComparing(mostToSpare(pool, taken, Placement::placeOf)));
            pool.remove(next);
            taken.addFirst(next);
        }
        return taken;
    }

    private static Comparator<Server> mostToSpare(
            List<Server> pool, List<Server> taken, Function<Server, Object> place) {
        List<Object> left = pool.stream().map(place).toList();
        List<Object> gone = taken.stream().map(place).toList();
        return Comparator.comparing(
                place,
                Comparator.comparingInt(at -> Collections.frequency(gone, at) - Collections.frequency(left, at)));
    }
}
