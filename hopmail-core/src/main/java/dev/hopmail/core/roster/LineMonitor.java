package dev.hopmail.core.roster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.group.LineQuality;
import dev.hopmail.core.group.Peers;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Pings the servers that share a group with this one, and tells its members what it finds. It has a thread and links
 * that carry no load, so a member that is merely busy never looks like a slow line.
 */
final class LineMonitor {
    // In beats: how long the logs' growth is summed, and how long its effect on the lines may take to show or to pass.
    private static final int WINDOW = 20;
    private static final int WINDOW_SECONDS = 4;
    private static final int ONSET = 5;
    private static final int SPELL = 8;
    private static final int DRAINING = 50;

    private final Env env;
    private final String server;
    private final Members members;
    private final Peers peers;
    private final Map<String, RoundTrips> fellows = new TreeMap<>();
    private final Map<Integer, Long> appendedByGroup = new HashMap<>();
    private final Map<Integer, Long> lastIndexes = new HashMap<>();
    // By group. A narrow line is busy with a burst until its last entry has committed, however long ago that was
    // appended.
    private final Map<Integer, Long> burstEnds = new HashMap<>();
    private final List<Long> appendedByBeat = new ArrayList<>();
    private final Map<String, String> addresses = new HashMap<>();
    private final Gathering gathering = new Gathering();
    private long appendedBytes;
    private long carriedBytes;
    private int quickBeats;
    private int excusedBeats;

    LineMonitor(Env env, String server, Members members) {
        this.env = env;
        this.server = server;
        this.members = members;
        this.peers = new Peers(env, server, addresses::get);
    }

    void update(Topology topology) {
        Set<String> names = topology.map().groups().stream()
                .filter(group -> group.runsOn(server))
                .flatMap(group -> group.members().stream())
                .filter(name -> !name.equals(server))
                .collect(Collectors.toSet());
        fellows.keySet().retainAll(names);
        names.forEach(name -> fellows.computeIfAbsent(name, _ -> new RoundTrips()));
        for (ClusterMap.Server other : topology.map().servers()) {
            addresses.put(other.name(), other.address());
        }
    }

    void beat(Set<Integer> groups) {
        long now = env.nanos();
        weighLoad(groups);
        Map<String, Long> roundTrips = new HashMap<>();
        fellows.forEach((name, trips) -> trips.latelyNanos().ifPresent(nanos -> roundTrips.put(name, nanos)));
        members.linesMeasured(new LineQuality(
                fellowsThat(trips -> trips.slow() && excusedBeats == 0),
                fellowsThat(RoundTrips::slow),
                fellowsThat(trips -> trips.congested(now)),
                roundTrips,
                gathering.review(fellows.values(), appendedInWindow(0) / WINDOW_SECONDS)));
        peers.tick(peers::closed);
        fellows.forEach((name, trips) -> {
            trips.sent(now);
            peers.send(peers.peer(name, Link.SUPERVISOR), new RosterFrame.Ping(now));
        });
    }

    /** Delay that comes with more load than the lines carried before it is the load's doing, and would follow a leader. */
    private void weighLoad(Set<Integer> groups) {
        for (int group : groups) {
            members.status(
                    group,
                    status -> env.execute(() -> {
                        appendedBytes += Math.max(0, status.appendedBytes() - appendedByGroup.getOrDefault(group, 0L));
                        appendedByGroup.put(group, status.appendedBytes());
                        lastIndexes.put(group, status.lastIndex());
                        if (status.appliedIndex() >= burstEnds.getOrDefault(group, 0L)) {
                            burstEnds.remove(group);
                        }
                    }));
        }
        appendedByBeat.addFirst(appendedBytes);
        if (appendedByBeat.size() > WINDOW + ONSET + 1) {
            appendedByBeat.removeLast();
        }
        lastIndexes.keySet().retainAll(groups);
        burstEnds.keySet().retainAll(groups);
        excusedBeats = Math.max(0, excusedBeats - (burstEnds.isEmpty() ? 1 : 0));
        quickBeats = fellowsThat(RoundTrips::delayed).size() > fellows.size() / 2 ? 0 : Math.min(ONSET, quickBeats + 1);
        if (quickBeats == ONSET) {
            carriedBytes = appendedInWindow(ONSET);
        } else if (appendedInWindow(0) > carriedBytes * 3 / 2 + (256 << 10) || carriesAsMuchThroughAQueue()) {
            excusedBeats = DRAINING;
            burstEnds.putAll(lastIndexes);
        } else if (appendedInWindow(0) > carriedBytes * 9 / 8 + (32 << 10)) {
            // A line that was already well used cannot take much more. A rise this small may be chance, so it soon
            // lapses.
            excusedBeats = Math.max(excusedBeats, ONSET);
        }
    }

    /** A line that is full at the rate that it always carried has not become worse. */
    private boolean carriesAsMuchThroughAQueue() {
        long lately = appendedByBeat.getFirst() - appendedByBeat.get(Math.min(SPELL, appendedByBeat.size() - 1));
        return carriedBytes > (256 << 10)
                && lately * WINDOW / SPELL >= carriedBytes * 7 / 8
                && !fellowsThat(RoundTrips::queued).isEmpty();
    }

    private long appendedInWindow(int beatsAgo) {
        int oldest = appendedByBeat.size() - 1;
        return appendedByBeat.get(Math.min(beatsAgo, oldest)) - appendedByBeat.get(Math.min(beatsAgo + WINDOW, oldest));
    }

    private Set<String> fellowsThat(Predicate<RoundTrips> test) {
        return fellows.entrySet().stream()
                .filter(fellow -> test.test(fellow.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    void answered(Link link, RosterFrame.Pong pong) {
        peers.heard(link);
        RoundTrips trips = fellows.get(link.peer().name());
        if (trips != null) {
            trips.answered(pong.sentAt(), env.nanos());
        }
    }

    void closed(Link link) {
        peers.closed(link);
    }
}
