package dev.hopmail.core.group;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.RelayBoard;
import dev.hopmail.core.node.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lays out relays, alike on every server that has the same map. Servers are dealt into cells, and each pair of cells gets one
 * server that is meant to lead no depot. So a leader has a busy link for each cell, and a relay one for each server of two.
 */
final class RelayLayout {
    /** For each pair of cells. Past those its mail goes directly. */
    private static final int STAND_INS = 2;

    private RelayLayout() {}

    static RelayBoard.Plan plan(Topology topology, String self, Tuning tuning) {
        ClusterMap map = topology.map();
        if (tuning.relayMillis() == 0 || map.servers().size() < tuning.relayServers()) {
            return RelayBoard.Plan.none(map.version());
        }
        List<String> names = map.servers().stream().map(ClusterMap.Server::name).toList();
        Set<String> leaders = topology.usedDepots().stream()
                .map(depot -> topology.members(depot).getFirst())
                .collect(Collectors.toSet());
        List<String> free = names.stream()
                .filter(name -> !leaders.contains(name) && !map.retiring().contains(name))
                .collect(Collectors.toCollection(ArrayList::new));
        int cells = cells(names.size(), topology.usedDepots().size());
        if (cells == 0 || free.size() < pairs(cells) || !names.contains(self)) {
            return RelayBoard.Plan.none(map.version());
        }
        List<String> first = new ArrayList<>();
        for (int pair = 0; pair < pairs(cells); pair++) {
            first.add(ranked(free, pair).findFirst().orElseThrow());
            free.remove(first.getLast());
        }
        List<List<String>> byCell = new ArrayList<>();
        int own = names.indexOf(self) % cells;
        for (int cell = 0; cell < cells; cell++) {
            int pair = pairs(Math.max(own, cell)) + Math.min(own, cell);
            byCell.add(
                    Stream.concat(Stream.of(first.get(pair)), ranked(free, pair).limit(STAND_INS))
                            .toList());
        }
        Map<String, List<String>> relays = new HashMap<>();
        for (int i = 0; i < names.size(); i++) {
            List<String> choices = byCell.get(i % cells);
            // A relay has a busy link to that server anyway.
            if (!choices.getFirst().equals(self) && !choices.getFirst().equals(names.get(i))) {
                relays.put(names.get(i), choices);
            }
        }
        Map<String, String> addresses =
                map.servers().stream().collect(Collectors.toMap(ClusterMap.Server::name, ClusterMap.Server::address));
        return new RelayBoard.Plan(map.version(), tuning.relayMillis() * 1_000_000L, relays, addresses);
    }

    /** It goes by counts that no move of a leader changes, and leaves a third of the free servers to stand in. */
    private static int cells(int servers, int depots) {
        int cells = 0;
        while (3 * pairs(cells + 1) <= 2 * (servers - depots) && (cells + 1) * (cells + 1) <= depots) {
            cells++;
        }
        return cells;
    }

    private static int pairs(int cells) {
        return cells * (cells + 1) / 2;
    }

    /** By rendezvous hashing, so that one server's coming or going moves few pairs. */
    private static Stream<String> ranked(List<String> servers, int pair) {
        return servers.stream()
                .sorted(Comparator.comparingLong(
                        name -> new SplittableRandom((long) name.hashCode() << 32 | pair).nextLong()));
    }
}
