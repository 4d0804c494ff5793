package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Feature;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds the groups that this server is leaving while a backup copies them from it. Their moves end after that copy. */
final class BackedUpGroups {
    /** A backup renews its claim every second or two. */
    private static final long CLAIM_NANOS = 10_000_000_000L;

    private final Env env;
    private final String server;
    private final Members members;
    private final Map<Integer, Long> neededAt = new TreeMap<>();

    BackedUpGroups(Env env, String server, Members members) {
        this.env = env;
        this.server = server;
        this.members = members;
    }

    /** Returns what earlier polls found, and asks again. */
    List<Integer> poll(Topology topology) {
        topology.map().groups().stream()
                .filter(group ->
                        group.leaving().contains(server) && env.levels().has(Feature.MOVES_BY_ROOM))
                .forEach(group -> members.visit(
                        group.id(),
                        member -> member.neededByBackupAt()
                                .ifPresent(at -> env.execute(() -> neededAt.put(group.id(), at)))));
        neededAt.values().removeIf(at -> env.nanos() - at > CLAIM_NANOS);
        return List.copyOf(neededAt.keySet());
    }
}
