package dev.hopmail.core.restore;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Restore;
import dev.hopmail.core.mail.Segment;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a restore is known to lack, beyond all that came after its data.
 *
 * @param silentServers that did not answer, and so gave nothing
 * @param emptyGroups of which nothing is left
 * @param register whether the device register is lost, with all else that only the roster had
 * @param groupsFromBackup that a salvage takes back to a backup
 * @param droppedCopies of groups, which may have agents and acknowledged mail that nothing else has
 * @param forgetfulHomes that lack what they last knew, so that names which had retired can be used again
 * @param conflicts proof that groups are of different moments, as clauses
 * @param lost agents of which no copy is left. Their names are retired.
 * @param perhapsRetired the same, when no depot shows a loss. Their homes' logs then probably end before they retired
 * @param outdated agents that had moved on from the only copy that is left
 * @param doubled agents of which an older copy is dropped
 * @param lostMail agents that lose messages which they had left in a depot, each with their number
 */
public record Losses(
        List<String> silentServers,
        List<String> emptyGroups,
        boolean register,
        List<String> groupsFromBackup,
        List<String> droppedCopies,
        List<String> forgetfulHomes,
        List<String> conflicts,
        List<String> lost,
        List<String> perhapsRetired,
        List<String> outdated,
        List<String> doubled,
        List<String> lostMail) {
    static Losses of(ClusterMap map, Remains remains, Census census, List<String> silent) {
        boolean salvage = remains.source() == Restore.Source.SALVAGE;
        boolean retired = census.lostHaveRetired(map);
        return new Losses(
                silent,
                labels(map, group -> !group.unused() && !remains.groups().contains(group.id())),
                !remains.groups().contains(ClusterMap.ROSTER),
                labels(
                        map,
                        group -> salvage && remains.groups().contains(group.id()) && remains.log(group.id()) == null),
                remains.dropped().stream()
                        .map(copies -> labels(map, group -> group.id() == copies.group()).stream()
                                        .findFirst()
                                        .orElse("group " + copies.group())
                                + " " + copies.what())
                        .toList(),
                labels(
                        map,
                        group -> salvage && group.kind() == ClusterMap.Kind.HOME && mayLackItsEnd(remains, group.id())),
                census.evenness.conflicts(),
                retired ? List.of() : List.copyOf(census.lost),
                retired ? List.copyOf(census.lost) : List.of(),
                List.copyOf(census.outdated),
                List.copyOf(census.doubled),
                census.lostMail.entrySet().stream()
                        .map(lost -> lost.getKey() + " ("
                                + lost.getValue().stream()
                                        .mapToLong(Segment::letters)
                                        .sum() + ")")
                        .toList());
    }

    private static boolean mayLackItsEnd(Remains remains, int group) {
        LogCopy log = remains.log(group);
        return log == null
                || log.pedigree().halted()
                || 2 * remains.holders(group).size() <= log.voters().size();
    }

    private static List<String> labels(ClusterMap map, Predicate<ClusterMap.Group> which) {
        return map.groups().stream().filter(which).map(ClusterMap.Group::label).toList();
    }
}
