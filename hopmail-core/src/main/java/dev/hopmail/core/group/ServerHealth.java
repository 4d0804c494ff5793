package dev.hopmail.core.group;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one server has found out about the others that share a group with it.
 *
 * @param unreachable those that answer on open links, and take no new ones
 * @param onProbation those that are so, or lately were
 * @param prompt those that take new links at once
 * @param stuck by server, the groups whose loops it says are stuck
 * @param entered whether this server has itself taken a new link in the last seconds
 */
public record ServerHealth(
        Set<String> unreachable,
        Set<String> onProbation,
        Set<String> prompt,
        Map<String, List<Integer>> stuck,
        boolean entered) {
    static final ServerHealth UNKNOWN = new ServerHealth(Set.of(), Set.of(), Set.of(), Map.of(), false);
}
