package dev.hopmail.core.roster;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapHistory;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The supervisors that follow the roster's leader: which map each has, and when each was last heard. */
final class Watchers {
    private static final long UP_NANOS = 3_000_000_000L;
    private static final long PUSH_GAP_NANOS = 50_000_000;
    private static final long RESEND_NANOS = 2_000_000_000L;

    /** Encoding whole maps must not hold up the leader for long. */
    private static final int WHOLE_HOSTS_A_PUSH = 100_000;

    private final Env env;
    private final long sinceNanos;
    private final Map<String, Watcher> byServer = new TreeMap<>();
    private final Set<String> down = new HashSet<>();
    /** The groups of which some supervisor has reported a log. */
    final Set<Integer> formed = new HashSet<>();

    private long pushedNanos;

    private static final class Watcher {
        final Link link;
        long heardNanos;

        /** The map that it has named, or a whole one on its way. Each push has all edits since, so it makes up for a lost one. */
        MapStamp base = MapStamp.NONE;

        long sentVersion;

        /** When it was last sent something after it had named all that it was sent before. */
        long sentNanos;

        long namedVersion;
        boolean open = true;
        boolean diskFails;

        Watcher(Link link) {
            this.link = link;
        }
    }

    Watchers(Env env) {
        this.env = env;
        sinceNanos = env.nanos();
        pushedNanos = sinceNanos - PUSH_GAP_NANOS;
    }

    void heard(Link link, RosterFrame.Watch watch) {
        MapStamp have = watch.have();
        Watcher watcher = byServer.compute(
                link.peer().name(), (_, old) -> old != null && old.link.equals(link) ? old : new Watcher(link));
        watcher.heardNanos = env.nanos();
        watcher.diskFails = watch.diskFails();
        watcher.namedVersion = have.version();
        // A heartbeat may have crossed the map on its way, so only a lasting lag means that the map was lost.
        boolean lost = env.nanos() - watcher.sentNanos > RESEND_NANOS && link.backlogBytes() == 0;
        if (lost || have.version() > watcher.base.version()) {
            watcher.base = have;
            watcher.sentVersion = lost ? have.version() : Math.max(watcher.sentVersion, have.version());
        }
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
        int wholeHosts = 0;
        for (Watcher watcher : byServer.values()) {
            boolean due = watcher.open
                    && watcher.sentVersion < newest.version()
                    && watcher.link.backlogBytes() < Bundle.PIECE_BYTES;
            MapUpdate update = due ? maps.since(watcher.base) : null;
            if (update == null || (update.whole() != null && wholeHosts >= WHOLE_HOSTS_A_PUSH)) {
                continue;
            }
            if (update.whole() != null) {
                wholeHosts += update.whole().hosts().size();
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

    /** Records each server that has stopped answering, or has returned. */
    void recordChanges(ClusterMap map, GroupContext<?> context) {
        for (ClusterMap.Server server : map.servers()) {
            Watcher watcher = byServer.get(server.name());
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

    /** Whether that server is up, and has said that it has that map. */
    boolean runsWith(String server, ClusterMap map) {
        Watcher watcher = byServer.get(server);
        return watcher != null && up().contains(server) && watcher.namedVersion == map.version();
    }

    /** Counts from the start of this leadership at the earliest. */
    long silentNanos(String server) {
        Watcher watcher = byServer.get(server);
        return env.nanos() - (watcher == null ? sinceNanos : watcher.heardNanos);
    }
}
