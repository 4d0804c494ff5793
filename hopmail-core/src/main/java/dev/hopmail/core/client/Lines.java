package dev.hopmail.core.client;

import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's links to servers, and its guess at each group's leader. */
final class Lines {
    private static final long ALIVE_NANOS = 1_000_000_000;
    private static final long DEAD_NANOS = 3_000_000_000L;
    // About 8 Mbit/s, in whole steps, so that a small frame is allowed nothing.
    private static final int STEP_BYTES = 64 << 10;
    private static final long STEP_NANOS = 64_000_000;

    private static final int FEW_LINES = 32;

    /** A link to one node. */
    static final class Line {
        final String server;
        final int group;
        final Link link;

        /** The latest transmission that it has answered, by the client's count. */
        long answeredSerial;

        long scoutedAt;

        private final Key key;
        private long heardAt;
        private boolean crossing;
        /** Its member keeps files for a backup for as long as the link lasts. */
        private boolean backsUp;

        private boolean awaiting;
        private long awaitingSince;

        private Line(Key key, Link link, long now) {
            this.server = key.server();
            this.group = key.group();
            this.key = key;
            this.link = link;
            this.heardAt = now - 1;
            this.scoutedAt = now;
        }

        private boolean dead(long now) {
            return awaiting && now - awaitingSince > DEAD_NANOS;
        }

        /** Whether it lives but is taken up with large frames, so that a repeat would only wait behind them. */
        boolean busy(long now) {
            return now - heardAt < ALIVE_NANOS && (crossing || link.backlogBytes() > Frame.FRAGMENT_BYTES);
        }
    }

    /** The server's name is empty for a seed. An address may have passed from one server to another. */
    private record Key(String server, String address, int group) {}

    private final Env env;
    private final List<String> seeds;
    private final Map<Key, Line> byKey = new LinkedHashMap<>();
    private final Map<Link, Line> byLink = new HashMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    /** For a group whose leader is silent, whom to ask. Only probes go there, since the leader may just be slow. */
    private final Map<Integer, String> scouted = new HashMap<>();

    private final Map<Integer, Line> serving = new HashMap<>();
    private KnownMap map = new KnownMap();
    private int seed;

    Lines(Env env, List<String> seeds) {
        this.env = env;
        this.seeds = new ArrayList<>(seeds);
        this.seed = env.random().nextInt(seeds.size());
    }

    @Nullable
    Topology topology() {
        return map.topology();
    }

    void share(KnownMap shared) {
        map = shared;
        addSeeds();
    }

    /** Says whether that was news. */
    boolean update(MapUpdate update) {
        boolean news = map.take(update);
        addSeeds();
        return news;
    }

    private void addSeeds() {
        Topology topology = topology();
        if (topology == null) {
            return;
        }
        Set<String> known = Set.copyOf(seeds);
        topology.map().servers().stream()
                .map(ClusterMap.Server::address)
                .filter(address -> !known.contains(address))
                .forEach(seeds::add);
    }

    void nextSteward() {
        addSeeds();
        seed = (seed + 1) % seeds.size();
    }

    Line steward() {
        return line(new Key("", seeds.get(seed), Link.SUPERVISOR));
    }

    /** Null if the map has no such server. */
    @Nullable
    Line member(String server, int group) {
        Topology topology = topology();
        ClusterMap.Server found = topology == null ? null : topology.server(server);
        return found == null ? null : member(found, group);
    }

    Line member(ClusterMap.Server server, int group) {
        return line(new Key(server.name(), server.address(), group));
    }

    /** Null if the map has no such group. */
    @Nullable
    Line leader(int group) {
        List<String> members = members(group);
        if (members.isEmpty()) {
            return null;
        }
        Line line = member(leaders.computeIfAbsent(group, _ -> members.getFirst()), group);
        if (line == null) {
            leaders.remove(group);
        }
        return line;
    }

    /** As {@link #leader}, for a call that is only asked after. */
    @Nullable
    Line toProbe(int group) {
        String other = scouted.get(group);
        Line line = other == null ? null : member(other, group);
        return line == null ? leader(group) : line;
    }

    private Line line(Key key) {
        Line line = byKey.get(key);
        if (line == null) {
            line = new Line(key, env.connect(key.server(), key.address(), key.group()), env.nanos());
            byKey.put(key, line);
            byLink.put(line.link, line);
        }
        return line;
    }

    /** Returns when the frame will have crossed even a slow link. A repeat before then would only compete with it. */
    long send(Line line, Frame frame, long now) {
        long before = line.link.backlogBytes();
        line.link.send(frame);
        line.backsUp |= frame instanceof CallFrame.Call call && call.request() instanceof BackupRequest;
        long crossedAt = now + Math.max(0, line.link.backlogBytes() - before) / STEP_BYTES * STEP_NANOS;
        if (!line.awaiting) {
            line.awaiting = true;
            line.awaitingSince = crossedAt;
        }
        return crossedAt;
    }

    /** As {@link ClientPool#leased}, for all links. */
    long leasedBytes() {
        return byKey.values().stream()
                .mapToLong(line -> ClientPool.leased(line.link.backlogBytes()))
                .sum();
    }

    List<Line> deadWithBacklog(long now) {
        return byKey.values().stream()
                .filter(line -> line.dead(now) && ClientPool.leased(line.link.backlogBytes()) > 0)
                .toList();
    }

    /** The client has not been listening for that long, which counts against no line. */
    void excuse(long nanos, long now) {
        if (nanos > 0) {
            byKey.values().forEach(line -> line.awaitingSince += Math.clamp(now - line.awaitingSince, 0, nanos));
        }
    }

    /** {@code partly} says that it was only of a large frame on its way. */
    void heard(Link link, long now, boolean partly) {
        Line line = byLink.get(link);
        if (line != null) {
            line.heardAt = now;
            line.awaiting = false;
            line.crossing = partly;
            if (line.server.equals(leaders.get(line.group))) {
                scouted.remove(line.group);
            }
        }
    }

    @Nullable
    Line of(Link link) {
        return byLink.get(link);
    }

    /** Notes that a line has answered as its group's leader, and says whether that is news. */
    boolean serves(Line line) {
        if (scouted.remove(line.group, line.server)) {
            leaders.put(line.group, line.server);
        }
        return line.server.equals(leaders.get(line.group)) && !line.equals(serving.put(line.group, line));
    }

    void redirect(Line line, String leader) {
        // Whoever answers next is news, even the same leader: the calls that were turned away wait for that.
        serving.remove(line.group);
        if (scouted.remove(line.group, line.server)) {
            leaders.put(line.group, line.server);
        }
        if (leader.isEmpty() || leader.equals(line.server)) {
            tryAnother(line);
        } else {
            leaders.put(line.group, leader);
        }
    }

    /** A call has gone unanswered. If nothing at all has come back since, the member may be gone. True gives it up. */
    boolean unanswered(Line line, long sentAt, long now) {
        if (line.heardAt - sentAt < 0 && now - line.awaitingSince >= RepeatPolicy.MIN_PATIENCE_NANOS) {
            if (line.group == Link.SUPERVISOR) {
                tryAnother(line);
            } else if (line.server.equals(scouted.getOrDefault(line.group, leaders.get(line.group)))) {
                scouted.put(line.group, memberAfter(line));
            }
        }
        return line.dead(now);
    }

    private void tryAnother(Line line) {
        if (line.group == Link.SUPERVISOR) {
            seed = line.key.address().equals(seeds.get(seed)) ? (seed + 1) % seeds.size() : seed;
        } else if (line.server.equals(leaders.get(line.group))) {
            leaders.put(line.group, memberAfter(line));
            scouted.remove(line.group);
        } else if (line.server.equals(scouted.get(line.group))) {
            scouted.put(line.group, memberAfter(line));
        }
    }

    private String memberAfter(Line line) {
        List<String> members = members(line.group);
        return members.isEmpty() ? line.server : members.get((members.indexOf(line.server) + 1) % members.size());
    }

    /** A call to a named server needs no map, so a line's group may be unknown. */
    private List<String> members(int group) {
        Topology topology = topology();
        return topology == null ? List.of() : topology.members(group);
    }

    @Nullable
    Line closed(Link link) {
        Line line = byLink.remove(link);
        if (line != null) {
            byKey.remove(line.key);
            tryAnother(line);
        }
        return line;
    }

    /** Closes the longest idle of those past its share. Lanes belong to no link, and the guesses at leaders stay. */
    void closeSurplus(Supplier<Stream<Line>> awaited) {
        int surplus = byKey.size() <= FEW_LINES ? 0 : byKey.size() - Math.max(FEW_LINES, env.mostLinks());
        if (surplus <= 0) {
            return;
        }
        Set<Line> inUse = awaited.get().collect(Collectors.toSet());
        for (Line idle : byKey.values().stream()
                .filter(line -> !line.backsUp && !inUse.contains(line))
                .sorted((a, b) -> Long.signum(a.heardAt - b.heardAt))
                .limit(surplus)
                .toList()) {
            byKey.remove(idle.key);
            byLink.remove(idle.link);
            idle.link.close();
        }
    }

    /** Keeps only the addresses. */
    void forgetCluster() {
        closeAll();
        leaders.clear();
        scouted.clear();
        serving.clear();
        map = new KnownMap();
    }

    void closeAll() {
        byKey.values().forEach(line -> line.link.close());
        byKey.clear();
        byLink.clear();
    }
}
