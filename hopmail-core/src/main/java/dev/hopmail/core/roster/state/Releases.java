package dev.hopmail.core.roster.state;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The cluster's level, and the release that each server and host last ran. It is kept out of the map, which a fleet's upgrade would churn. */
public final class Releases {
    private final Map<String, RosterRecord.Runs> byProcess = new TreeMap<>();
    /** It is 0 until a leader has decided on one. */
    public int level;

    public Release of(Identity process) {
        RosterRecord.Runs runs = byProcess.get(ClusterMap.revocationOf(process));
        return runs == null ? Release.UNKNOWN : runs.release();
    }

    void put(RosterRecord.Runs runs) {
        byProcess.put(ClusterMap.revocationOf(runs.process()), runs);
    }

    /** Forgets the processes that these entries revoke. */
    void remove(List<String> revoked) {
        revoked.forEach(byProcess::remove);
    }

    /** The names of those that cannot work at the level. */
    public List<String> tooOld() {
        return byProcess.values().stream()
                .filter(runs -> runs.release().newest() < level)
                .map(runs -> runs.process().name())
                .toList();
    }

    Stream<RosterRecord> asRecords() {
        return Stream.concat(Stream.of(new RosterRecord.LevelReached(level)), byProcess.values().stream());
    }
}
