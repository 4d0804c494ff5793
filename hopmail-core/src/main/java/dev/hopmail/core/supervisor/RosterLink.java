package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.Seen;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.protocol.RosterFrame;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A supervisor's one link to the roster's leader, and its search for that leader. An unchanged map costs two small frames
 * a beat.
 */
final class RosterLink {
    private static final long SILENCE_NANOS = 3_000_000_000L;

    private static final long MOST_PATIENCE_NANOS = 12_000_000_000L;

    private final Env env;
    private final String server;
    private final Seen seen;
    private final Members members;
    private final BackedUpGroups backedUp;
    private @Nullable Link link;
    private boolean leads;
    private boolean awaitingPulse;
    private long heardNanos;
    // Doubles while nobody answers, or a starved server would give up on every handshake just before it ended.
    private long patienceNanos = SILENCE_NANOS;
    private long leaderVersion;
    private int attempt;
    private String dialled = "";

    RosterLink(Env env, String server, Seen seen, Members members) {
        this.members = members;
        this.backedUp = new BackedUpGroups(env, server, members);
        this.seen = seen;
        this.env = env;
        this.server = server;
    }

    void beat(Topology topology, List<Integer> settled, List<Integer> formed) {
        if (link != null && env.nanos() - heardNanos > patienceNanos) {
            drop(link);
            patienceNanos = Math.min(2 * patienceNanos, MOST_PATIENCE_NANOS);
        }
        if (link != null && isFenced(dialled, topology)) {
            drop(link);
        }
        if (link == null) {
            link = dialNext(topology);
            heardNanos = env.nanos();
        }
        // Until the peer is known to lead, each heartbeat could be answered with a whole map.
        if (leads || !awaitingPulse) {
            awaitingPulse = true;
            link.send(new RosterFrame.Watch(
                    topology.stamp(),
                    settled,
                    formed,
                    seen.of(ClusterMap.ROSTER),
                    members.diskFails(),
                    memory(topology),
                    backedUp.poll(topology)));
        }
    }

    private RosterFrame.@Nullable Memory memory(Topology topology) {
        if (!env.levels().has(Feature.MOVES_BY_ROOM)) {
            return null;
        }
        Map<Integer, Long> held = new TreeMap<>();
        topology.map().groups().stream()
                .filter(group -> group.runsOn(server))
                .forEach(group -> held.put(group.id(), members.memory().heldBy(group.id())));
        return new RosterFrame.Memory(members.memory().bytes(), held, members.backlog());
    }

    /**
     * Tries each member of the roster and then one other supervisor. The supervisor is what saves a server whose map is so
     * old that the roster has since moved to other servers.
     */
    private Link dialNext(Topology topology) {
        List<String> roster = topology.members(ClusterMap.ROSTER);
        List<ClusterMap.Server> servers = topology.map().servers();
        int turn = attempt % (roster.size() + 1);
        int round = attempt / (roster.size() + 1);
        attempt = (attempt + 1) & Integer.MAX_VALUE;
        if (turn < roster.size()) {
            ClusterMap.Server member = Objects.requireNonNull(topology.server(roster.get(turn)));
            dialled = member.name();
            return isFenced(dialled, topology)
                    ? dialNext(topology)
                    : env.connect(member.name(), member.address(), ClusterMap.ROSTER);
        }
        ClusterMap.Server other = servers.get(Math.floorMod(round + server.hashCode(), servers.size()));
        dialled = other.name();
        return env.connect(other.name(), other.address(), Link.SUPERVISOR);
    }

    /** After a failover no server of the other site can lead. Waiting for each would make this one seem down for many seconds. */
    private boolean isFenced(String other, Topology topology) {
        String alone = env.eras().failovers().history().alone();
        return !alone.isEmpty()
                && topology.sites().at(alone, List.of(server, other)).equals(List.of(server));
    }

    void heard(Link from, RosterFrame.Pulse pulse, Topology topology) {
        if (!from.equals(link)) {
            return;
        }
        heardNanos = env.nanos();
        awaitingPulse = false;
        patienceNanos = SILENCE_NANOS;
        leads = pulse.leading();
        leaderVersion = pulse.version();
        if (!leads) {
            drop(from);
            // A whole round of the roster's members needs no pause.
            if (attempt % (topology.members(ClusterMap.ROSTER).size() + 1) != 0) {
                beat(topology, List.of(), List.of());
            }
        }
    }

    /** Whether the roster's leader had that very map when it was last heard. */
    boolean confirms(Topology topology) {
        return leads && leaderVersion == topology.map().version();
    }

    void closed(Link ended) {
        if (ended.equals(link)) {
            link = null;
            leads = false;
            awaitingPulse = false;
        }
    }

    private void drop(Link current) {
        current.close();
        closed(current);
    }

    /** Sends to the roster's leader, and says whether one is known. */
    boolean send(RosterFrame frame) {
        if (link == null || !leads) {
            return false;
        }
        link.send(frame);
        return true;
    }
}
