package dev.hopmail.core.host;

import dev.hopmail.core.step.StoredWait;
import java.util.HashMap;
import java.util.Map;

/**
 * How many of an agent's waits are open, by step and by group. Each working copy counts them afresh, since a stored count
 * would go wrong when an operator skips a timer.
 */
final class WaitCounts {
    private final Map<String, Integer> bySteps = new HashMap<>(2);
    private final Map<String, Integer> byGroups = new HashMap<>(2);

    /** By their commands' ids, the keys of unknown outcomes that are stored for a group. */
    final Map<String, String> unknown = new HashMap<>(2);

    void add(StoredWait wait, int change) {
        add(bySteps, wait.step(), change);
        if (!wait.group().isEmpty()) {
            add(byGroups, wait.group(), change);
        }
    }

    private static void add(Map<String, Integer> counts, String key, int change) {
        counts.merge(key, change, (count, more) -> count + more == 0 ? null : count + more);
    }

    boolean hasStep(String step) {
        return bySteps.containsKey(step);
    }

    boolean hasOthersInGroup(StoredWait wait) {
        return byGroups.getOrDefault(wait.group(), 0) > 1;
    }

    boolean hasGroup(String group) {
        return byGroups.containsKey(group);
    }
}
