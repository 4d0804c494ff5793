package dev.hopmail.core.restore;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Quorums;
import java.util.Collections;

/**
 * Finds the servers that could go on serving the old era beside a restored one. One that is off looks just like one that is
 * frozen or cut off, so only the operator can rule them out.
 */
final class Strays {
    private Strays() {}

    /**
     * Whether that many servers may be a majority of some group. Which groups they have does not count: no map is sure to
     * have the latest moves, and more can be made while a restore runs.
     */
    static boolean mayServe(int unreached, ClusterMap map) {
        int fewestVoters =
                map.groups().stream().mapToInt(group -> group.members().size()).reduce(Quorums.LEAST_SIZE, Math::min);
        return unreached >= Quorums.majority(fewestVoters);
    }

    /** Whether new servers take over from the data's. New servers know only their cluster file, and no old one dials them. */
    static boolean takeOver(ClusterMap contents, ClusterMap site) {
        return site.version() <= 1
                && !site.trial()
                && !site.drill()
                && Collections.disjoint(contents.servers(), site.servers());
    }
}
