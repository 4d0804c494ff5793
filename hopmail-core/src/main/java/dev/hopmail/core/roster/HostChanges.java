package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Districts;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.cluster.Spreader;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.placement.HostShares;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/** Decides the adding, moving, draining and removing of hosts. */
public final class HostChanges {
    private final Decision decision;
    private final ClusterMap map;
    private final Topology topology;

    /** The running servers that are for depots. Spares and the homes' own servers get no new ones. */
    private final List<Server> depotServers;

    public HostChanges(Decision decision, Set<String> up) {
        this.decision = decision;
        this.map = decision.state.map();
        this.topology = decision.state.topology();
        this.depotServers = map.servers().stream()
                .filter(server -> topology.isForDepots(server.name()) && up.contains(server.name()))
                .filter(server -> !topology.depotsOn(server.name()).isEmpty()
                        || !(map.retiring().contains(server.name())
                                || decision.state.shuns(server.name(), decision.micros)))
                .toList();
    }

    void add(List<Host> asked, boolean newDistrict, DepotPoll poll) {
        List<Host> fresh = asked.stream().distinct().filter(this::isNew).toList();
        if (fresh.isEmpty()) {
            return;
        }
        // Each region's districts and their sizes, the one that was last given a host last.
        Map<String, SequencedMap<Integer, Integer>> districtSizes = new HashMap<>();
        List<Group> depots = new ArrayList<>();
        List<Host> seated = new ArrayList<>();
        DeviceGuards guards = new DeviceGuards(decision.state, poll);
        int together = newDistrict ? addDepot(depots, fresh.getFirst().region()) : 0;
        for (Host host : fresh) {
            if (!districtSizes.containsKey(host.region())
                    && topology.districtSizes(host.region()).isEmpty()) {
                requireDistinct(host.region());
            }
            SequencedMap<Integer, Integer> sizes =
                    districtSizes.computeIfAbsent(host.region(), topology::districtSizes);
            int depot = newDistrict ? together : host.depot();
            if (depot == 0) {
                depot = nextDistrict(host.region(), sizes, depots);
            }
            guards.requireHoldsKnown(host.region(), depot);
            seated.add(host.inDistrict(depot));
            sizes.putLast(depot, sizes.getOrDefault(depot, 0) + 1);
        }
        decision.edit(new RosterRecord.Edited(List.of(), depots, seated, List.of(), List.of()));
        auditDistricts(depots);
        decision.audit("add hosts", Names.summary(fresh.stream().map(Host::name).toList()), "");
    }

    /** A hold on the other region would seem to cover this one. */
    private void requireDistinct(String region) {
        map.hosts().stream()
                .map(Host::region)
                .filter(region::equalsIgnoreCase)
                .findFirst()
                .ifPresent(other -> {
                    throw new IllegalArgumentException("the cluster spells the region " + region + " as " + other);
                });
    }

    /** A region's districts take turns, so that neighbours who join together do not share a leader. */
    private int nextDistrict(String region, SequencedMap<Integer, Integer> sizes, List<Group> added) {
        int hosts = 1 + sizes.values().stream().mapToInt(Integer::intValue).sum();
        boolean wantsMore = sizes.size() < Districts.wanted(region, hosts, depotServers)
                && depotServers.size() >= groupSize()
                && bothSitesCanFound();
        return sizes.entrySet().stream()
                .filter(district -> !wantsMore && district.getValue() < Layout.DISTRICT_HOSTS)
                .findFirst()
                .map(Map.Entry::getKey)
                .orElseGet(() -> addDepot(added, region));
    }

    /** True in any other layout. */
    private boolean bothSitesCanFound() {
        List<String> names = depotServers.stream().map(Server::name).toList();
        Sites sites = topology.sites();
        return sites.names().stream().allMatch(site -> sites.at(site, names).size() >= Sites.MEMBERS_AT_EACH);
    }

    private int groupSize() {
        return topology.members(ClusterMap.ROSTER).size();
    }

    private boolean isNew(Host host) {
        Host known = topology.host(host.name());
        if (known != null
                && known.region().equals(host.region())
                && known.machine().equals(host.machine())
                && (host.depot() == 0 || host.depot() == known.depot())) {
            return false;
        }
        if (known != null || topology.removedHost(host.name())) {
            throw new HopmailException(
                    Problem.NAME_TAKEN, "the cluster has had a host named " + host.name() + "; choose a new name");
        }
        return true;
    }

    private int addDepot(List<Group> added, String region) {
        List<Group> groups =
                Stream.concat(map.groups().stream(), added.stream()).toList();
        int size = groupSize();
        if (!bothSitesCanFound()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "a new district needs two running depot servers at each site; after a failover, first run: hopmail rejoin");
        } else if (depotServers.size() < size) {
            // A log is founded only by all of its members together.
            throw new HopmailException(
                    Problem.CONFLICT,
                    "a new district needs " + size + " running depot servers whose disks work, and there are "
                            + depotServers.size());
        }
        int id = nextId(groups);
        added.add(new Group(id, Kind.DEPOT, new Spreader(groups, map.hosts()).choose(depotServers, size, region)));
        return id;
    }

    /** An operator's move, to a new district if {@code depot} is 0. */
    void move(List<String> names, int depot) {
        if (depot != 0 && !topology.depots().contains(depot)) {
            throw new HopmailException(
                    Problem.INVALID, "there is no depot " + depot + "; \"hopmail status\" lists them");
        }
        List<Host> movers = names.stream()
                .distinct()
                .map(this::host)
                .filter(host -> host.depot() != depot)
                .toList();
        for (Host host : movers) {
            // A third depot would hear nothing from the first, which may still be serving the host.
            if (host.move() != null && host.movingFrom() != depot) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        host.name() + " is still moving to depot " + host.depot()
                                + "; wait for that, or move it back to depot " + host.movingFrom());
            }
        }
        if (!movers.isEmpty()) {
            List<Group> added = new ArrayList<>();
            int target = depot != 0 ? depot : addDepot(added, movers.getFirst().region());
            Map<Host, Integer> moves = new LinkedHashMap<>();
            movers.forEach(host -> moves.put(host, target));
            begin(moves, added, "", false);
        }
    }

    /** Starts moving each host to its depot, which may be among those to be added. None is owed back to another any longer. */
    public void begin(Map<Host, Integer> moves, List<Group> added, String why, boolean optional) {
        if (moves.isEmpty()) {
            return;
        }
        List<Host> moving = new ArrayList<>();
        Map<String, List<String>> byRoute = new LinkedHashMap<>();
        moves.forEach((host, depot) -> {
            moving.add(host.movingTo(depot, map.version() + 1, optional));
            byRoute.computeIfAbsent("depot " + host.depot() + " to depot " + depot, _ -> new ArrayList<>())
                    .add(host.name());
            if (decision.state.balance.lent.containsKey(host.name())) {
                decision.records.add(new RosterRecord.Lent(host.name(), 0));
            }
        });
        decision.edit(new RosterRecord.Edited(List.of(), added, moving, List.of(), List.of()));
        auditDistricts(added);
        byRoute.forEach((route, names) -> decision.audit("move hosts", Names.summary(names), route + why));
    }

    /** Founds a depot for an added server to lead, unless it could take no host or no placement is safe. Says whether it did. */
    public boolean foundDepotOn(Server leader, Set<String> up) {
        List<Host> near = HostShares.within(topology, leader.region());
        List<Server> pool = map.servers().stream()
                .filter(server -> depotServers.contains(server)
                        || (decision.state.owed.contains(server.name()) && up.contains(server.name())))
                .filter(server -> !map.retiring().contains(server.name()))
                .toList();
        if (near.size() == near.stream().map(Host::depot).distinct().count()
                || !lacksLeaders(leader.region(), pool)
                || pool.size() < groupSize()
                || !pool.contains(leader)) {
            return false;
        }
        Group depot = new Group(
                        nextId(map.groups()),
                        Kind.DEPOT,
                        new Spreader(map.groups(), map.hosts()).chooseLedBy(leader, pool, groupSize()))
                .withUnused(true);
        try {
            decision.edit(new RosterRecord.Edited(List.of(), List.of(depot), List.of(), List.of(), List.of()));
        } catch (IllegalArgumentException unsafe) {
            return false;
        }
        decision.records.add(new RosterRecord.Filling(depot.id(), true));
        auditDistricts(List.of(depot));
        return true;
    }

    /** In a large cluster, a server that is added to a region with enough leaders is kept free, as headroom. */
    private boolean lacksLeaders(String region, List<Server> pool) {
        long led = topology.depots().stream()
                .filter(depot -> topology.regionOf(depot).equals(region))
                .filter(depot -> !topology.district(depot).isEmpty() || decision.state.balance.filling.contains(depot))
                .map(depot -> topology.members(depot).getFirst())
                .distinct()
                .count();
        return led < Layout.leaders(Districts.serversIn(region, pool), pool.size());
    }

    private static int nextId(List<Group> groups) {
        return groups.stream().mapToInt(Group::id).max().orElseThrow() + 1;
    }

    private void auditDistricts(List<Group> added) {
        added.forEach(
                depot -> decision.audit("add district", depot.label(), "on " + String.join(", ", depot.members())));
    }

    /** Ends the moves with those versions, by host. */
    void finishMoves(Map<String, Long> versions) {
        List<Host> moved = topology.movingHosts().stream()
                .filter(host -> versions.getOrDefault(host.name(), 0L) == host.moveVersion())
                .map(host -> host.inDistrict(host.depot()))
                .toList();
        if (!moved.isEmpty()) {
            decision.records.add(RosterRecord.Edited.ofHosts(moved));
        }
    }

    void remove(List<String> names, DepotPoll poll) {
        List<String> leaving = names.stream()
                .distinct()
                .filter(name -> !topology.removedHost(name))
                .toList();
        if (leaving.isEmpty()) {
            return;
        }
        DeviceGuards guards = new DeviceGuards(decision.state, poll);
        for (String name : leaving) {
            if (!host(name).draining()) {
                throw new HopmailException(
                        Problem.CONFLICT, name + " may still run agents; first run: hopmail drain " + name);
            }
            guards.requireFreeToLeave(host(name));
        }
        List<String> revoked =
                leaving.stream().map(RosterState::revocationOfHost).toList();
        decision.records.addAll(LockDesk.bequests(decision.state, revoked));
        decision.records.add(RosterRecord.Edited.ofRevoked(revoked));
        decision.records.add(new RosterRecord.Stopping(leaving, false));
        decision.audit("remove hosts", Names.summary(leaving), "");
    }

    /** An operator's drain, which outlasts the hosts' restarts. */
    void drain(List<String> names, boolean draining) {
        List<Host> changed = names.stream()
                .distinct()
                .map(this::host)
                .filter(host -> host.draining() != draining)
                .toList();
        if (draining && !changed.isEmpty() && changed.size() == topology.hostsInService()) {
            throw new HopmailException(Problem.CONFLICT, "that would drain every host, and leave agents nowhere to go");
        }
        List<String> stopping =
                names.stream().filter(decision.state.stopping::contains).toList();
        if (!stopping.isEmpty()) {
            decision.records.add(new RosterRecord.Stopping(stopping, false));
        }
        if (!changed.isEmpty()) {
            decision.records.add(RosterRecord.Edited.ofHosts(
                    changed.stream().map(host -> host.withDraining(draining)).toList()));
            decision.audit(
                    draining ? "drain" : "undo drain",
                    Names.summary(changed.stream().map(Host::name).toList()),
                    "");
        }
        if (draining && !stopping.isEmpty()) {
            decision.audit("drain", Names.summary(stopping), "it now outlasts a restart");
        }
    }

    private Host host(String name) {
        Host host = topology.host(name);
        if (host == null) {
            throw new HopmailException(Problem.UNKNOWN_HOST, "there is no host named " + name);
        }
        return host;
    }
}
