package dev.hopmail.core.roster;

import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the groups of which this server has had any log. One that never had a leader has nothing to move. */
final class FormedGroups {
    private final Env env;
    private final Members members;
    /** Each log's restore stamp. */
    private Map<Integer, Long> stamps = new TreeMap<>();

    FormedGroups(Env env, Members members) {
        this.env = env;
        this.members = members;
    }

    /** Returns what earlier polls found, and asks the other members again. */
    List<Integer> poll(Set<Integer> running, Topology topology) {
        Map<Integer, Long> found = stamps;
        found.keySet().retainAll(running);
        List<Integer> formed = found.keySet().stream()
                .filter(group -> !takenBack(group, topology))
                .toList();
        for (int group : running) {
            if (!formed.contains(group)) {
                members.status(group, log -> {
                    if (log.lastIndex() > 0) {
                        env.execute(() -> found.put(group, log.restoreStamp()));
                    }
                });
            }
        }
        return formed;
    }

    /** Whether by that map a restore has taken back the group whose log is here. Another may have its number now. */
    boolean takenBack(int group, Topology topology) {
        Long stamp = stamps.get(group);
        return topology.members(group).isEmpty()
                || (stamp != null && stamp < topology.map().leastStamp(group));
    }

    /** A log has been deleted, so no answer to an earlier poll counts. */
    void forget() {
        stamps = new TreeMap<>();
    }
}
