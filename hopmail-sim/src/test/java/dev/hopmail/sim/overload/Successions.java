package dev.hopmail.sim.overload;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A large cluster whose depots change their leaders when a test says so, and what each change costs. */
final class Successions implements Observer {
    /** A handshake, which a server works through one after another. */
    private static final long HANDSHAKE_NANOS = 3 * World.MILLI;

    private static final long LATE_MILLIS = 100;

    /**
     * Times are in milliseconds.
     *
     * @param toLead from the order or the fault until another server leads
     * @param gap the longest time in which no turn of the district committed
     * @param lookups at all homes
     */
    record Cost(long toLead, long gap, long late, long worst, long lookups, long pages, long briefedKib) {}

    final Fleet fleet;
    final Team talkers;
    final Team assets;
    private int second;
    private Set<String> watched = Set.of();
    private long committedAt;
    private long gapNanos;
    private long briefedBytes;

    /** The load lasts for that long. A tenth of it goes to assets, which no bulletin tells of. */
    Successions(int servers, int hosts, int assetCount, int perSecond, int seconds) {
        fleet = new Fleet(
                servers,
                0,
                hosts,
                0,
                new Capacity(10 * World.MICRO, 5),
                SimServer.AMPLE_MEMORY,
                Tuning.DEFAULT.withRouting(2, 0, 0),
                cluster -> cluster.observe(this));
        talkers = fleet.team("talk", 3 * hosts, fleet.hosts)
                .rate(0, 0.9 * perSecond)
                .rate(seconds, 0);
        assets = fleet.team("asset", assetCount, fleet.hosts);
        fleet.team("probe", hosts, fleet.hosts).rate(0, 0.1 * perSecond).rate(seconds, 0).receivers = assets;
        fleet.start();
        fleet.cluster
                .servers()
                .forEach(server -> fleet.cluster.network().slowHandshakes(server.machine(), HANDSHAKE_NANOS));
        fleet.cluster.network().tap((_, _, frame, bytes) -> {
            briefedBytes += frame instanceof GroupFrame.Briefing ? bytes : 0;
            return true;
        });
    }

    @Override
    public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
        if (watched.contains(host)) {
            gapNanos = Math.max(gapNanos, fleet.now() - committedAt);
            committedAt = fleet.now();
        }
    }

    void runFor(int seconds) {
        second += seconds;
        fleet.runTo(second);
    }

    List<Integer> depots() {
        Topology topology = fleet.cluster.topology();
        return topology.depots().stream()
                .filter(depot -> !topology.district(depot).isEmpty())
                .toList();
    }

    SimServer leader(int depot) {
        return fleet.cluster.leadingServer(depot).orElseThrow();
    }

    SimServer member(int depot, int place) {
        String name = fleet.cluster.topology().members(depot).get(place);
        return fleet.cluster.servers().stream()
                .filter(server -> server.machine().name().equals(name))
                .findAny()
                .orElseThrow();
    }

    /** The roster puts the member in that place first. */
    void promote(int depot, int place) {
        List<String> members = new ArrayList<>(fleet.cluster.topology().members(depot));
        members.addFirst(members.remove(place));
        order(depot, members);
    }

    /** The roster replaces the leader by a server of its region that leads no depot. */
    SimServer bringIn(int depot) {
        List<String> members = new ArrayList<>(fleet.cluster.topology().members(depot));
        Map<SimServer, Long> busy = fleet.depotsLed();
        SimServer newcomer = fleet.cluster.servers().stream()
                .filter(server -> !busy.containsKey(server)
                        && !members.contains(server.machine().name()))
                .filter(server ->
                        server.machine().region().equals(leader(depot).machine().region()))
                .findFirst()
                .orElseThrow();
        members.set(0, newcomer.machine().name());
        order(depot, members);
        return newcomer;
    }

    @SuppressWarnings("unchecked")
    private void order(int depot, List<String> members) {
        var roster = (GroupContext<RosterRecord>)
                fleet.cluster.leader(ClusterMap.ROSTER).orElseThrow().member();
        ClusterMap.Group next = fleet.cluster.topology().group(depot).movingTo(members);
        roster.env()
                .execute(() -> roster.propose(
                        new RosterRecord.Edited(List.of(), List.of(next), List.of(), List.of(), List.of())));
    }

    /** Over that many seconds from now. It runs for one more, so that their mail arrives. */
    Cost cost(int depot, int seconds, Runnable change) {
        SimServer old = leader(depot);
        watched = fleet.cluster.topology().district(depot).stream()
                .map(ClusterMap.Host::name)
                .collect(Collectors.toSet());
        long began = fleet.now();
        committedAt = began;
        gapNanos = 0;
        briefedBytes = 0;
        change.run();
        long lookups = homeLookups();
        int from = second;
        while (fleet.cluster.leadingServer(depot).orElse(old) == old && fleet.now() < (from + seconds) * World.SECOND) {
            fleet.world.runFor(World.MILLI);
        }
        long toLead = fleet.now() - began;
        long pages = pages(depot);
        runFor(seconds + 1);
        return new Cost(
                toLead / World.MILLI,
                gapNanos / World.MILLI,
                fleet.traffic.laterThan(LATE_MILLIS, from, from + seconds),
                (long) fleet.traffic.worst(talkers, from, from + seconds),
                homeLookups() - lookups,
                pages(depot) - pages,
                briefedBytes >> 10);
    }

    private long homeLookups() {
        return fleet.count(Counter.HOME_LOOKUPS);
    }

    private long pages(int depot) {
        return fleet.cluster.leader(depot).orElseThrow().member().counters().get(Counter.ADDRESS_PAGES.name());
    }
}
