package dev.hopmail.core.supervisor;

import dev.hopmail.core.node.Env;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the groups of which this server has had any log. One that never had a leader has nothing to move. */
final class FormedGroups {
    private final Env env;
    private final Members members;
    private Set<Integer> formed = new TreeSet<>();

    FormedGroups(Env env, Members members) {
        this.env = env;
        this.members = members;
    }

    /** Returns what earlier polls found, and asks the other members again. */
    List<Integer> poll(Set<Integer> running) {
        Set<Integer> found = formed;
        found.retainAll(running);
        for (int group : running) {
            if (!found.contains(group)) {
                members.status(group, log -> {
                    if (log.lastIndex() > 0) {
                        env.execute(() -> found.add(group));
                    }
                });
            }
        }
        return List.copyOf(found);
    }

    /** A log has been deleted, so no answer to an earlier poll counts. */
    void forget() {
        formed = new TreeSet<>();
    }
}
