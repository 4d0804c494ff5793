package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Shares out what one server leads. Its groups leave it at the same moment, and each works out the same shares alone. */
public final class Heirs {
    private static final int DEPOT_WEIGHT = 4;

    private Heirs() {}

    /** The other members of a group that this server gives up, those that would have least to lead first. */
    public static List<String> of(ClusterMap map, int group, String server) {
        Map<String, Integer> led = new HashMap<>();
        map.groups().forEach(each -> led.merge(each.members().getFirst(), weight(each), Integer::sum));
        for (Group each : map.groups()) {
            if (each.id() == group) {
                return ranked(each, server, led);
            } else if (each.members().getFirst().equals(server)) {
                ranked(each, server, led).stream()
                        .limit(1)
                        .forEach(heir -> led.merge(heir, weight(each), Integer::sum));
            }
        }
        return List.of();
    }

    private static List<String> ranked(Group group, String server, Map<String, Integer> led) {
        return group.members().stream()
                .filter(member -> !member.equals(server))
                .sorted(Comparator.comparingInt(member -> led.getOrDefault(member, 0)))
                .toList();
    }

    private static int weight(Group group) {
        return group.kind() == ClusterMap.Kind.DEPOT ? DEPOT_WEIGHT : 1;
    }
}
