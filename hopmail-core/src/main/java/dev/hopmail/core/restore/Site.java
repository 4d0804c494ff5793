package dev.hopmail.core.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.core.roster.StagingRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The servers that a restore goes to: those of the newest map that any of them has. */
public final class Site {
    /** A cluster file's map has version 1 in any era, and may be of any age. */
    public static final Comparator<ClusterMap> OLDEST_FIRST = Comparator.<ClusterMap>comparingLong(
                    map -> map.version() > 1 ? map.era() : 0)
            .thenComparingLong(ClusterMap::version);

    private final Connection connection;
    private final Set<ClusterMap.Server> asked = new HashSet<>();
    private final Map<ClusterMap.Server, RosterAnswer.Standing> answers = new HashMap<>();
    private ClusterMap map;

    /** Asks the servers of that map, and those that they know of. */
    public Site(Connection connection, ClusterMap known) {
        this.connection = connection;
        this.map = known;
        ask();
    }

    private void ask() {
        while (!asked.containsAll(map.servers())) {
            Map<ClusterMap.Server, CompletableFuture<Answer>> calls = new LinkedHashMap<>();
            for (ClusterMap.Server server : map.servers()) {
                if (asked.add(server)) {
                    calls.put(server, connection.call(server, Link.SUPERVISOR, new StagingRequest.Survey()));
                }
            }
            calls.forEach(this::hear);
        }
    }

    private void hear(ClusterMap.Server server, CompletableFuture<Answer> call) {
        try {
            RosterAnswer.Standing standing = (RosterAnswer.Standing) connection.await(call);
            answers.put(server, standing);
            map = Collections.max(List.of(map, standing.map()), OLDEST_FIRST);
        } catch (HopmailException e) {
            if (e.problem() != Problem.TIMEOUT) {
                throw e;
            }
        }
    }

    /** Servers that have lost their disks know only their cluster files. If they are that map's, it says who else is. */
    void learnFrom(ClusterMap restored) {
        if (!Collections.disjoint(restored.servers(), map.servers()) && OLDEST_FIRST.compare(restored, map) > 0) {
            map = restored;
            ask();
        }
    }

    public ClusterMap map() {
        return map;
    }

    /** The servers of {@link #map} that have answered. */
    public List<ClusterMap.Server> running() {
        return map.servers().stream().filter(answers::containsKey).toList();
    }

    /** The names of its other servers. */
    public List<String> silent() {
        return map.servers().stream()
                .filter(server -> !answers.containsKey(server))
                .map(ClusterMap.Server::name)
                .toList();
    }

    /** The map that a running server has. */
    ClusterMap mapOf(ClusterMap.Server server) {
        return Objects.requireNonNull(answers.get(server)).map();
    }

    /** The highest that any server, or any host that dialled one, is in or has been asked to stage. */
    long highestEra() {
        return answers.values().stream()
                .mapToLong(RosterAnswer.Standing::highestEra)
                .reduce(map.era(), Math::max);
    }
}
