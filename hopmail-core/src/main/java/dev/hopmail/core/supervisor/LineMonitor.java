package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.flow.Samples;
import dev.hopmail.core.group.LineQuality;
import dev.hopmail.core.group.Peers;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Pings the servers that share a group with this one, and tells its members what it finds. It has a thread and links
 * that carry no load, so a member that is merely busy never looks like a slow line or a starved processor.
 */
final class LineMonitor {
    // Out of step with the round periods in which processes are throttled.
    private static final long WAKE_NANOS = 47_000_000;
    private static final int WAKES = 40;
    private static final int LOSSY = 4;

    private final Env env;
    private final String server;
    private final Members members;
    private final Peers peers;
    private final Watchdog watchdog;
    private final VitalsReports vitals;
    private final Map<String, RoundTrips> fellows = new TreeMap<>();
    private final Map<String, String> addresses = new HashMap<>();
    /** The servers of other regions. */
    private final Set<String> abroad = new HashSet<>();

    private final Surge surge = new Surge();
    private final Samples lateness = new Samples(WAKES);
    private boolean large;

    LineMonitor(Env env, String server, Members members, Consumer<RosterFrame> toRoster) {
        this.vitals = new VitalsReports(env, members, toRoster);
        this.env = env;
        this.server = server;
        this.members = members;
        this.watchdog = new Watchdog(env, members);
        this.peers = new Peers(env, server, addresses::get);
    }

    void update(Topology topology) {
        large = Layout.leavesHeadroom(topology.serversWithDepots());
        Set<String> names = topology.map().groups().stream()
                .filter(group -> group.runsOn(server))
                .flatMap(group -> group.members().stream())
                .filter(name -> !name.equals(server))
                .collect(Collectors.toCollection(HashSet::new));
        watchdog.watch(Set.copyOf(names));
        names.addAll(neighbours(topology));
        fellows.keySet().retainAll(names);
        names.forEach(name -> fellows.computeIfAbsent(name, _ -> new RoundTrips()));
        ClusterMap.Server self = topology.server(server);
        abroad.clear();
        for (ClusterMap.Server other : topology.map().servers()) {
            addresses.put(other.name(), other.address());
            if (self != null && !other.region().equals(self.region())) {
                abroad.add(other.name());
            }
        }
    }

    /** The next two servers of its region, in a large cluster. Its groups' other members may all be far away. */
    private List<String> neighbours(Topology topology) {
        ClusterMap.Server self = topology.server(server);
        List<String> region = topology.map().servers().stream()
                .filter(other -> self != null && other.region().equals(self.region()))
                .map(ClusterMap.Server::name)
                .toList();
        int at = region.indexOf(server);
        return region.size() < 3 || !large
                ? List.of()
                : List.of(region.get((at + 1) % region.size()), region.get((at + 2) % region.size()));
    }

    /** A starved server pings only while it runs, so its pings miss its stalls. Its timers do not. */
    void start() {
        wakeIn(WAKE_NANOS);
    }

    private void wakeIn(long nanos) {
        long due = env.nanos() + nanos;
        env.schedule(nanos, () -> {
            long late = Math.max(0, env.nanos() - due);
            lateness.add(late);
            vitals.woke(late);
            // On a fixed beat, or the worse its stalls, the longer it would take to gather proof of them.
            wakeIn(WAKE_NANOS - late % WAKE_NANOS);
        });
    }

    void beat(Set<Integer> groups) {
        long now = env.nanos();
        groups.forEach(group -> members.visit(group, member -> {
            LogStatus status = member.logStatus();
            boolean copying = member.copying();
            env.execute(
                    () -> surge.heard(group, status, copying, status.leader().equals(server)));
        }));
        surge.beat(groups, fellows.values());
        // Any line loses a packet now and then.
        boolean lossy = fellows.values().stream()
                        .mapToInt(trips -> trips.losses.lately(now))
                        .sum()
                >= LOSSY * Math.max(1, fellows.size() / 2);
        Map<String, Long> lenient = new HashMap<>();
        Map<String, Long> unexcused = new HashMap<>();
        Map<String, Long> lately = new HashMap<>();
        Map<String, Long> strict = new HashMap<>();
        fellows.forEach((name, trips) -> trips.latelyNanos().ifPresent(nanos -> {
            long repeat = lossy && trips.losses.lately(now) > 0 ? PacketLosses.REPEAT_NANOS : 0;
            long evident = (trips.muchLonger(nanos) ? nanos : trips.usualNanos()) + repeat;
            unexcused.put(name, evident);
            lenient.put(name, surge.excuses() ? trips.usualNanos() : evident);
            // Without losses, which come and go on lines that are all alike. Leaders leave a lossy line by themselves.
            lately.put(name, surge.excuses() ? trips.usualNanos() : nanos);
            strict.put(name, nanos + (trips.losses.any(now) ? PacketLosses.REPEAT_NANOS : 0));
        }));
        members.linesMeasured(new LineQuality(
                fellows.entrySet().stream()
                        .filter(fellow -> fellow.getValue().congested(now))
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toUnmodifiableSet()),
                new LineQuality.Reading(lenient, lateness.quantile(0.75)),
                new LineQuality.Reading(unexcused, 0),
                new LineQuality.Reading(strict, lateness.quantile(0.9))));
        // A round trip depends on both ends, and the quickest says most about this one.
        vitals.beat(
                groups,
                large,
                lately.values().stream().min(Long::compare).orElse(0L),
                lately.keySet().stream()
                        .filter(abroad::contains)
                        .mapToLong(lately::get)
                        .min()
                        .orElse(0));
        peers.tick(peers::closed);
        // Pings that kept step with a periodic load would always meet its queue, or never.
        env.schedule(env.random().nextLong(WAKE_NANOS), this::ping);
    }

    Watchdog.Verdict checkHealth(Set<Integer> groups) {
        return watchdog.beat(groups, addresses);
    }

    private void ping() {
        long now = env.nanos();
        fellows.forEach((name, trips) -> {
            trips.sent(now, surge.excuses());
            peers.send(peers.peer(name, Link.SUPERVISOR), new RosterFrame.Ping(now));
        });
    }

    void pinged(Link link, RosterFrame.Ping ping) {
        RoundTrips trips = fellows.get(link.peer().name());
        int losses = trips == null ? 0 : trips.losses.ownLately(env.nanos());
        link.send(new RosterFrame.Pong(
                ping.sentAt(),
                surge.trafficPerSecond(),
                lateness.quantile(1),
                losses,
                watchdog.stuckToReport(),
                watchdog.crowded()));
    }

    void answered(Link link, RosterFrame.Pong pong) {
        if (watchdog.takes(link, pong)) {
            return;
        }
        peers.heard(link);
        RoundTrips trips = fellows.get(link.peer().name());
        if (trips != null) {
            trips.answered(pong, lateness.quantile(1), env.nanos());
        }
    }

    void closed(Link link) {
        watchdog.closed(link);
        peers.closed(link);
    }
}
