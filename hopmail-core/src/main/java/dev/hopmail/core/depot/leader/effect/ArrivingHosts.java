package dev.hopmail.core.depot.leader.effect;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupContext;
import java.util.HashMap;
import java.util.Map;

/** Keeps back new commands at a host that is moving here, since an agent that has yet to land may have an attempt under way. */
final class ArrivingHosts {
    // A move can be stuck, or lack only the roster's word that it has ended.
    private static final long LONGEST_WAIT_NANOS = 10_000_000_000L;

    private record Wait(long moveVersion, long sinceNanos) {}

    private final GroupContext<?> context;
    private final Map<String, Wait> waits = new HashMap<>();

    ArrivingHosts(GroupContext<?> context) {
        this.context = context;
    }

    boolean awaitsAgents(String name) {
        ClusterMap.Host host = context.topology().host(name);
        if (host == null || host.move() == null || host.depot() != context.group()) {
            return false;
        }
        long now = context.env().nanos();
        Wait wait = waits.get(name);
        if (wait == null || wait.moveVersion() != host.moveVersion()) {
            wait = new Wait(host.moveVersion(), now);
            waits.put(name, wait);
        }
        return now - wait.sinceNanos() < LONGEST_WAIT_NANOS;
    }
}
