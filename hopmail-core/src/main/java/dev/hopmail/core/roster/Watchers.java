package dev.hopmail.core.roster;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The supervisors that follow the roster's leader: which map each has, and when each was last heard. */
final class Watchers {
    private static final long UP_NANOS = 3_000_000_000L;
    private static final long PUSH_GAP_NANOS = 50_000_000;
    private static final long RESEND_NANOS = 2_000_000_000L;

    /** Encoding long lists must not hold up the leader for long. */
    private static final int ITEMS_A_PUSH = 100_000;

    /** How long a map may stay as it is, while the roster's is newer, before an operator is told. */
    private static final long BEHIND_NANOS = 15_000_000_000L;

    private final Env env;
    private final long sinceNanos;
    private final Map<String, Watcher> byServer = new TreeMap<>();
    private final Set<String> down = new HashSet<>();
    /** The groups of which some supervisor has reported a log. */
    final Set<Integer> formed = new HashSet<>();

    private long pushedNanos;

    /** That of the last push. */
    private @Nullable ClusterMap pushed;

    private static final class Watcher {
        final Link link;
        long heardNanos;

        /** The map that it has named, or a whole one on its way. Each push has all edits since, so it makes up for a lost one. */
        MapStamp base = MapStamp.NONE;

        long sentVersion;

        /** When it was last sent something after it had named all that it was sent before. */
        long sentNanos;

        /** The first version that it was sent with the grants and the policy as they are. */
        long rightsVersion = Long.MAX_VALUE;

        long namedVersion;

        /** When it last named a newer map, or was seen to have the roster's. */
        long advancedNanos;

        boolean open = true;
        boolean diskFails;

        /** When it last said that its disk works, or when this leader began. */
        long workedNanos;

        RosterFrame.@Nullable Memory memory;
        List<Integer> backedUp = List.of();

        Watcher(Link link, long advancedNanos) {
            this.link = link;
            this.advancedNanos = advancedNanos;
        }
    }

    Watchers(Env env) {
        this.env = env;
        sinceNanos = env.nanos();
        pushedNanos = sinceNanos - PUSH_GAP_NANOS;
    }

    void heard(Link link, RosterFrame.Watch watch) {
        MapStamp have = watch.have();
        Watcher old = byServer.get(link.peer().name());
        Watcher watcher = old != null && old.link.equals(link) ? old : new Watcher(link, env.nanos());
        if (old != null) {
            // A server that dials again and again is no nearer for that.
            boolean afresh = have.version() > old.namedVersion || env.nanos() - old.heardNanos > BEHIND_NANOS;
            watcher.advancedNanos = afresh ? env.nanos() : old.advancedNanos;
        }
        byServer.put(link.peer().name(), watcher);
        watcher.heardNanos = env.nanos();
        watcher.diskFails = watch.diskFails();
        watcher.workedNanos = !watch.diskFails() ? env.nanos() : old == null ? sinceNanos : old.workedNanos;
        watcher.memory = watch.memory();
        watcher.backedUp = watch.backedUp();
        watcher.namedVersion = have.version();
        // A heartbeat may have crossed the map on its way, so only a lasting lag means that the map was lost.
        boolean lost = env.nanos() - watcher.sentNanos > RESEND_NANOS && link.backlogBytes() == 0;
        if (lost || have.version() > watcher.base.version()) {
            watcher.base = have;
            watcher.sentVersion = lost ? have.version() : Math.max(watcher.sentVersion, have.version());
        }
    }

    /** Whether a backup may still need a member that is leaving that group. A new leader takes a moment to hear. */
    boolean awaitsBackup(ClusterMap.Group group) {
        return group.leaving().stream().anyMatch(server -> {
            Watcher watcher = byServer.get(server);
            return watcher == null
                    ? !complete()
                    : silentNanos(server) < UP_NANOS && watcher.backedUp.contains(group.id());
        });
    }

    /** Empty unless that server runs. */
    Optional<RosterFrame.Memory> memoryOf(String server) {
        return Optional.ofNullable(byServer.get(server))
                .filter(_ -> silentNanos(server) < UP_NANOS)
                .map(watcher -> watcher.memory);
    }

    void closed(Link link) {
        if (link.certificateEnding()) {
            // A renewed server dials again, and any other falls silent.
            return;
        }
        for (Watcher watcher : byServer.values()) {
            watcher.open &= !watcher.link.equals(link);
        }
    }

    /** Sends each supervisor what it lacks. A burst of changes shares one frame, and a slow link gets fewer. */
    void push(MapHistory maps) {
        if (env.nanos() - pushedNanos < PUSH_GAP_NANOS) {
            return;
        }
        MapStamp newest = maps.topology().stamp();
        noteRights(maps.topology().map());
        int items = 0;
        for (Watcher watcher : longestWaitingFirst(newest.version())) {
            boolean sameRights = watcher.namedVersion >= watcher.rightsVersion
                    && env.levels().has(Feature.BOUNDED_LISTS);
            MapUpdate update = maps.since(watcher.base, sameRights);
            if (update == null || (update.size() > 0 && items >= ITEMS_A_PUSH)) {
                continue;
            }
            items += update.size();
            watcher.rightsVersion = Math.min(watcher.rightsVersion, newest.version());
            if (update.whole() != null) {
                watcher.base = newest;
            }
            watcher.link.send(new RosterFrame.Pulse(true, newest.version(), update));
            if (watcher.namedVersion >= watcher.sentVersion) {
                watcher.sentNanos = env.nanos();
            }
            watcher.sentVersion = newest.version();
            pushedNanos = env.nanos();
        }
    }

    private List<Watcher> longestWaitingFirst(long newestVersion) {
        return byServer.values().stream()
                .filter(watcher -> watcher.open
                        && watcher.sentVersion < newestVersion
                        && watcher.link.backlogBytes() < Bundle.PIECE_BYTES)
                .sorted(Comparator.comparingLong(watcher -> watcher.sentVersion))
                .toList();
    }

    private void noteRights(ClusterMap map) {
        // A grant that came and went between two pushes has left a revocation.
        if (pushed == null
                || !pushed.revoked().equals(map.revoked())
                || !pushed.grants().equals(map.grants())
                || !pushed.rules().equals(map.rules())) {
            byServer.values().forEach(watcher -> watcher.rightsVersion = Long.MAX_VALUE);
        }
        pushed = map;
    }

    /** Such a server may still admit whom the roster has revoked. */
    void addAlerts(ClusterMap map, List<DepotStatus.Alert> alerts) {
        byServer.forEach((server, watcher) -> {
            if (watcher.namedVersion < map.version()
                    && silentNanos(server) < UP_NANOS
                    && env.nanos() - watcher.advancedNanos > BEHIND_NANOS
                    && map.servers().stream().anyMatch(listed -> listed.name().equals(server))) {
                alerts.add(new DepotStatus.Alert(
                        "map-behind",
                        server,
                        "its map stays at version %d, and the roster's is %d, so it may not know of revocations. See its log, and the roster's"
                                .formatted(watcher.namedVersion, map.version())));
            }
        });
    }

    /** Records each server that has stopped answering, or has returned. */
    void recordChanges(ClusterMap map, GroupContext<?> context) {
        for (ClusterMap.Server server : map.servers()) {
            Watcher watcher = byServer.get(server.name());
            if (watcher != null && watcher.namedVersion >= map.version()) {
                watcher.advancedNanos = env.nanos();
            }
            if ((watcher != null && !watcher.open) || silentNanos(server.name()) >= UP_NANOS) {
                if (down.add(server.name())) {
                    context.event("server-down", server.name(), server.address() + " does not answer");
                }
            } else if (down.remove(server.name())) {
                context.event("server-up", server.name(), "it answers again");
            }
        }
    }

    /** Whether this leader has led long enough to have heard every supervisor that runs. */
    boolean complete() {
        return env.nanos() - sinceNanos > UP_NANOS;
    }

    Set<String> up() {
        return upAnd(_ -> true);
    }

    /** The servers that can hold a member. One that its disk has stopped still beats, but is no more use to a group than a dead one. */
    Set<String> working() {
        return upAnd(watcher -> !watcher.diskFails);
    }

    private Set<String> upAnd(Predicate<Watcher> wanted) {
        return byServer.entrySet().stream()
                .filter(entry -> entry.getValue().open && silentNanos(entry.getKey()) < UP_NANOS)
                .filter(entry -> wanted.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Whether that server is {@linkplain #working working}, and has said that it has that map. */
    boolean runsWith(String server, ClusterMap map) {
        Watcher watcher = byServer.get(server);
        return watcher != null && working().contains(server) && watcher.namedVersion == map.version();
    }

    /** For how long that server has been silent or without its disk, from the start of this leadership at the earliest. */
    long outNanos(String server) {
        Watcher watcher = byServer.get(server);
        return env.nanos() - (watcher == null ? sinceNanos : watcher.workedNanos);
    }

    /** Counts from the start of this leadership at the earliest. */
    long silentNanos(String server) {
        Watcher watcher = byServer.get(server);
        return env.nanos() - (watcher == null ? sinceNanos : watcher.heardNanos);
    }
}
