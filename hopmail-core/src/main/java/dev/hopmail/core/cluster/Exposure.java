package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Says which failures a placement does not outlast. */
public final class Exposure {
    private Exposure() {}

    /** One phrase for each failure that would stall a group. None for a trial, which ends with its one machine. */
    public static List<String> of(ClusterMap map) {
        if (map.trial()) {
            return List.of();
        }
        Sites sites = Sites.of(map);
        if (sites.exist()) {
            return List.of(
                    "2 servers of one group down at once",
                    "a restart of a server while its group's other server at that site is down",
                    "a power cut after which one server does not return",
                    "the loss of " + String.join(" or ", sites.names())
                            + ", until you run \"hopmail failover\" (docs/operating/two-sites.md)");
        }
        List<Integer> sizes = map.groups().stream()
                .map(group -> group.members().size())
                .sorted()
                .toList();
        int spare = Quorums.minority(sizes.getFirst());
        List<String> failures = new ArrayList<>();
        failures.add((spare + 1) + " servers of one group down at once");
        if (sizes.getFirst() != 4) {
            failures.add(
                    "a reboot of a server's machine while " + (spare == 1 ? "another is" : "two others are") + " down");
        }
        if (sizes.stream().anyMatch(size -> size % 2 == 1)) {
            failures.add("a power cut after which one server does not return");
        }
        failures.addAll(losses(map, server -> "region " + server.region()));
        failures.addAll(losses(
                map, server -> server.site().isEmpty() ? "" : "site " + server.site() + " in " + server.region()));
        return failures;
    }

    /** {@code place} names where a server is, or gives an empty string if that is not known. */
    private static List<String> losses(ClusterMap map, Function<Server, String> place) {
        Map<String, String> placeOf = map.servers().stream().collect(Collectors.toMap(Server::name, place));
        Map<String, Integer> stalled = new TreeMap<>();
        for (Group group : map.groups()) {
            group.members().stream()
                    .collect(Collectors.groupingBy(member -> placeOf.getOrDefault(member, ""), Collectors.counting()))
                    .forEach((lost, held) -> {
                        if (!lost.isEmpty()
                                && held > Quorums.minority(group.members().size())) {
                            stalled.merge(lost, 1, Integer::sum);
                        }
                    });
        }
        return stalled.entrySet().stream()
                .map(loss -> "the loss of " + loss.getKey() + ", which " + loss.getValue() + " of "
                        + map.groups().size() + " groups need")
                .toList();
    }
}
