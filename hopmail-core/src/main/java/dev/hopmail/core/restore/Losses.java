package dev.hopmail.core.restore;

import dev.hopmail.core.cluster.ClusterMap;
import java.util.List;

/**
 * What a restore is known to lack, beyond all that came after its data.
 *
 * @param emptyGroups of which nothing is left
 * @param groupsFromBackup that go back to a backup while others do not
 * @param conflicts proof that groups are of different moments, as clauses
 * @param lost agents of which no copy is left. Their names are retired.
 * @param outdated agents that had moved on from the only copy that is left
 * @param doubled agents of which an older copy is dropped
 */
public record Losses(
        List<String> emptyGroups,
        List<String> groupsFromBackup,
        List<String> conflicts,
        List<String> lost,
        List<String> outdated,
        List<String> doubled) {
    static Losses of(ClusterMap map, Remains remains, Census census) {
        boolean anyLog = map.groups().stream().anyMatch(group -> remains.log(group.id()) != null);
        return new Losses(
                map.groups().stream()
                        .filter(group -> !remains.groups().contains(group.id()))
                        .map(ClusterMap.Group::label)
                        .toList(),
                map.groups().stream()
                        .filter(group ->
                                anyLog && remains.groups().contains(group.id()) && remains.log(group.id()) == null)
                        .map(ClusterMap.Group::label)
                        .toList(),
                census.evenness.conflicts(),
                List.copyOf(census.lost),
                List.copyOf(census.outdated),
                List.copyOf(census.doubled));
    }
}
