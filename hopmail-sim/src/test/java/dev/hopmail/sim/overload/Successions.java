package dev.hopmail.sim.overload;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.route.Hints;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A large cluster whose depots change their leaders when a test says so, and what each change costs. */
final class Successions implements Observer {
    /** A handshake, which a server works through one after another. */
    private static final long HANDSHAKE_NANOS = 3 * World.MILLI;

    private static final long CALL_GAP_NANOS = 5 * World.MILLI;
    private static final long LATE_MILLIS = 100;

    /**
     * Times are in milliseconds.
     *
     * @param toLead from the order or the fault until it has a new leader
     * @param gap the longest time in which no turn of the district committed
     * @param worstCall of a client that asks after an agent of the district every few milliseconds
     * @param lookups at all homes
     * @param pages of address books, which the new leader fetched
     */
    record Cost(
            long toLead, long gap, long late, long worst, long worstCall, long lookups, long pages, long briefedKib) {}

    final Fleet fleet;
    final Team talkers;
    final Team assets;
    private final ClientNode client;
    private int second;
    private long worstCallNanos;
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
                cluster -> {
                    cluster.observe(this);
                    // With no measurements, the planner neither adds to a test's orders nor undoes them.
                    cluster.network().tap((_, _, frame, _) -> !(frame instanceof RosterFrame.Vitals));
                });
        talkers = fleet.team("talk", 3 * hosts, fleet.hosts)
                .rate(0, 0.9 * perSecond)
                .rate(seconds, 0);
        assets = fleet.team("asset", assetCount, fleet.hosts);
        fleet.team("probe", hosts, fleet.hosts).rate(0, 0.1 * perSecond).rate(seconds, 0).receivers = assets;
        fleet.start();
        client = fleet.cluster.connect(fleet.cluster.addClientMachine(), Duration.ofMinutes(1));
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

    /** The roster puts the first member last. */
    void relieve(int depot) {
        List<String> members = new ArrayList<>(fleet.cluster.topology().members(depot));
        members.addLast(members.removeFirst());
        order(depot, members);
    }

    /** The roster replaces the leader by a server of its region that leads no depot. */
    SimServer bringIn(int depot) {
        List<String> members = fleet.cluster.topology().members(depot);
        Map<SimServer, Long> busy = fleet.depotsLed();
        SimServer newcomer = fleet.cluster.servers().stream()
                .filter(server -> !busy.containsKey(server)
                        && !members.contains(server.machine().name()))
                .filter(server ->
                        server.machine().region().equals(leader(depot).machine().region()))
                .findFirst()
                .orElseThrow();
        bringIn(depot, newcomer);
        return newcomer;
    }

    void bringIn(int depot, SimServer newcomer) {
        List<String> members = new ArrayList<>(fleet.cluster.topology().members(depot));
        members.set(0, newcomer.machine().name());
        order(depot, members);
    }

    /** It has no links yet. This takes a second. */
    SimServer addServerBeside(int depot) {
        fleet.cluster.administrator().addSpare(leader(depot).machine());
        runFor(1);
        return fleet.cluster.servers().getLast();
    }

    /** Its leader hands over to the member in that place, and the map stays as it is. */
    void handOverUnasked(int depot, int place) {
        String successor = member(depot, place).machine().name();
        var leader = fleet.cluster.leader(depot).orElseThrow().member();
        leader.env().execute(() -> leader.handOverTo(successor));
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

    /** Gives its leader that many more hints, of agents that do not exist. */
    void addHints(int depot, int count) {
        Hints ballast = new Hints(World.SECOND, 0);
        new SplittableRandom(depot).longs(count).forEach(key -> ballast.learn(key, depot, 2));
        var service = fleet.cluster.leader(depot).orElseThrow().service();
        ballast.pieces().forEachRemaining(piece -> service.briefed(new GroupFrame.Briefing(piece)));
    }

    private void callUntil(String agent, long end) {
        long calledAt = fleet.now();
        var _ = client.inspect(agent).thenRun(() -> worstCallNanos = Math.max(worstCallNanos, fleet.now() - calledAt));
        if (calledAt < end) {
            fleet.world.after(CALL_GAP_NANOS, () -> callUntil(agent, end));
        }
    }

    /** Over that many seconds. It runs for one before them, and for one after them so that their mail arrives. */
    Cost cost(int depot, int seconds, Runnable change) {
        long term = fleet.cluster.leader(depot).orElseThrow().member().term();
        watched = fleet.cluster.topology().district(depot).stream()
                .map(ClusterMap.Host::name)
                .collect(Collectors.toSet());
        int host = fleet.hosts.indexOf(watched.stream().sorted().findFirst().orElseThrow());
        callUntil(talkers.agent(host), fleet.now() + (1 + seconds) * World.SECOND);
        runFor(1);
        worstCallNanos = 0;
        long began = fleet.now();
        committedAt = began;
        gapNanos = 0;
        briefedBytes = 0;
        change.run();
        long lookups = homeLookups();
        int from = second;
        while (fleet.cluster.leader(depot).map(now -> now.member().term()).orElse(term) == term
                && fleet.now() < (from + seconds) * World.SECOND) {
            fleet.world.runFor(World.MILLI);
        }
        long toLead = fleet.now() - began;
        Member<?> successor = fleet.cluster.leader(depot).orElseThrow().member();
        long pages = pages(successor);
        runFor(seconds + 1);
        return new Cost(
                toLead / World.MILLI,
                gapNanos / World.MILLI,
                fleet.traffic.laterThan(LATE_MILLIS, from, from + seconds),
                (long) fleet.traffic.worst(talkers, from, from + seconds),
                worstCallNanos / World.MILLI,
                homeLookups() - lookups,
                pages(successor) - pages,
                briefedBytes >> 10);
    }

    private long homeLookups() {
        return fleet.count(Counter.HOME_LOOKUPS);
    }

    private static long pages(Member<?> member) {
        return member.counters().get(Counter.ADDRESS_PAGES.name());
    }
}
