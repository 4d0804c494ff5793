package dev.hopmail.core.supervisor;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Sites;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.FailoverHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Finds the groups that this server leads and whose change of membership has finished. */
final class Settling {
    private final Env env;
    private final String server;
    private final Members members;
    private final Map<Integer, Sighting> sightings = new HashMap<>();
    private final Set<Integer> settled = new TreeSet<>();
    /** The moving groups of this server, each with the version since which it has not changed. */
    private Map<Integer, Long> moving = Map.of();

    private long version;

    /** The first time that a leader's log had the wanted voters. They are committed once it has applied that far. */
    private record Sighting(long term, long lastIndex) {}

    Settling(Env env, String server, Members members) {
        this.env = env;
        this.server = server;
        this.members = members;
    }

    /** Returns what earlier polls found of groups that have not changed since, and asks again. */
    List<Integer> poll(Topology topology) {
        long current = topology.map().version();
        if (current != version) {
            version = current;
            Map<Integer, Long> before = moving;
            moving = topology.map().groups().stream()
                    .filter(group -> group.moving() && group.members().contains(server))
                    .map(ClusterMap.Group::id)
                    .collect(Collectors.toMap(id -> id, topology::unchangedSince, Math::max, TreeMap::new));
            sightings.keySet().removeIf(id -> !Objects.equals(before.get(id), moving.get(id)));
            settled.retainAll(sightings.keySet());
        }
        moving.forEach((id, since) -> members.status(
                id,
                status -> env.execute(() -> {
                    if (since.equals(moving.get(id))) {
                        judge(Objects.requireNonNull(topology.group(id)), since, topology.sites(), status);
                    }
                })));
        return List.copyOf(settled);
    }

    private void judge(ClusterMap.Group group, long since, Sites sites, LogStatus log) {
        FailoverHistory history = env.eras().failovers().history();
        Set<String> voters = Set.copyOf(log.voters());
        // A site that returns gets its votes all at once, so its other member may be the one that is waited for.
        boolean atOneSite = !history.lastSurvivor().isEmpty()
                && voters.equals(Set.copyOf(sites.at(history.lastSurvivor(), group.members())))
                && group.members().containsAll(log.learners());
        boolean whole =
                log.learners().isEmpty() && voters.equals(Set.copyOf(sites.at(history.alone(), group.members())));
        if (!log.leader().equals(server)
                // Until the log names such a map, a leader with an older one could still bring a leaving server in.
                || log.mapVersion() < since
                || !(whole || atOneSite)) {
            sightings.remove(group.id());
            settled.remove(group.id());
            return;
        }
        Sighting first = sightings.get(group.id());
        if (first == null || first.term() != log.term()) {
            first = new Sighting(log.term(), log.lastIndex());
            sightings.put(group.id(), first);
        }
        if (log.appliedIndex() >= first.lastIndex()) {
            settled.add(group.id());
        }
    }
}
