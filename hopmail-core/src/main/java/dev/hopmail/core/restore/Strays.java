package dev.hopmail.core.restore;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Quorums;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Finds the servers that could go on serving the old era beside a restored one. One that is off looks just like one that is
 * frozen or cut off, so only the operator can rule them out.
 */
final class Strays {
    private Strays() {}

    /** Those of the silent servers that make up a majority of one of the map's groups. */
    static List<String> among(Collection<String> silent, ClusterMap map) {
        return map.groups().stream()
                .filter(group -> mayBeMajority(silent, group))
                .flatMap(group -> silent.stream().filter(group::runsOn))
                .distinct()
                .toList();
    }

    /** The map does not say which of those that join or leave have a vote just now, so at worst only the silent ones do. */
    private static boolean mayBeMajority(Collection<String> silent, ClusterMap.Group group) {
        long strays = silent.stream().filter(group::runsOn).count();
        long reached = group.members().stream()
                .filter(member -> !silent.contains(member) && !group.joining().contains(member))
                .count();
        int fewestVoters = Math.min(Quorums.LEAST_SIZE, group.members().size());
        return strays >= Quorums.majority((int) Math.max(strays + reached, fewestVoters));
    }

    /** The data's servers, if new ones take over from them. New servers know only their cluster file, and no old one dials them. */
    static List<String> leftBehind(ClusterMap contents, ClusterMap site) {
        boolean takesOver = site.version() <= 1
                && !site.trial()
                && !site.drill()
                && Collections.disjoint(contents.servers(), site.servers());
        return takesOver
                ? contents.servers().stream().map(ClusterMap.Server::name).toList()
                : List.of();
    }
}
