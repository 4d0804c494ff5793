package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says which failures a placement does not outlast. */
public final class Exposure {
    private Exposure() {}

    /** One phrase for each failure that would stall a group. None for a trial, which ends with its one machine. */
    public static List<String> of(ClusterMap map) {
        if (map.trial()) {
            return List.of();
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
        stalledByRegion(map)
                .forEach((region, groups) -> failures.add("the loss of region " + region + ", which " + groups + " of "
                        + map.groups().size() + " groups need"));
        return failures;
    }

    private static Map<String, Integer> stalledByRegion(ClusterMap map) {
        Map<String, String> regionOf = map.servers().stream().collect(Collectors.toMap(Server::name, Server::region));
        Map<String, Integer> stalled = new TreeMap<>();
        for (Group group : map.groups()) {
            group.members().stream()
                    .collect(Collectors.groupingBy(member -> regionOf.getOrDefault(member, ""), Collectors.counting()))
                    .forEach((region, held) -> {
                        if (held > Quorums.minority(group.members().size())) {
                            stalled.merge(region, 1, Integer::sum);
                        }
                    });
        }
        return stalled;
    }
}
