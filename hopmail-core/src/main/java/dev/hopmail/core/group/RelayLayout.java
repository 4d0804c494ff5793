package dev.hopmail.core.group;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.RelayBoard;
import dev.hopmail.core.node.Tuning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lays out relays, alike on every server that has the same map. Servers are dealt into cells, and each pair of cells gets a few
 * candidates, which are meant to lead no depot. So a leader has a busy link for each cell, and a relay one for each server of two.
 */
final class RelayLayout {
    /** For each pair of cells. If none of them is fit, its mail goes directly. */
    private static final int CANDIDATES = 4;

    private RelayLayout() {}

    static RelayBoard.Plan plan(Topology topology, String self, Tuning tuning) {
        ClusterMap map = topology.map();
        if (tuning.relayMillis() == 0 || map.servers().size() < tuning.relayServers()) {
            return RelayBoard.Plan.none(map.version());
        }
        List<String> names = map.servers().stream().map(ClusterMap.Server::name).toList();
        int cells = cells(names.size(), topology.usedDepots().size());
        if (cells == 0 || !names.contains(self)) {
            return RelayBoard.Plan.none(map.version());
        }
        Set<String> taken = new HashSet<>(map.retiring());
        topology.usedDepots().forEach(depot -> taken.add(topology.members(depot).getFirst()));
        int own = names.indexOf(self) % cells;
        List<List<String>> byCell = IntStream.range(0, cells)
                .mapToObj(cell ->
                        candidates(names, taken, pairs(Math.max(own, cell)) + Math.min(own, cell), pairs(cells)))
                .toList();
        Map<String, List<String>> relays = new HashMap<>();
        for (int i = 0; i < names.size(); i++) {
            relays.put(names.get(i), byCell.get(i % cells));
        }
        return new RelayBoard.Plan(
                map.version(),
                tuning.relayMillis() * 1_000_000L,
                relays,
                byCell.stream()
                        .flatMap(List::stream)
                        .filter(name -> !name.equals(self))
                        .distinct()
                        .toList(),
                map.servers().stream().collect(Collectors.toMap(ClusterMap.Server::name, ClusterMap.Server::address)));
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

    /**
     * Each pair of cells owns a fixed share of the servers, so a leader's move disturbs few. It borrows from the next pairs, first
     * those that they need last.
     */
    private static List<String> candidates(List<String> names, Set<String> taken, int pair, int pairs) {
        List<String> found = new ArrayList<>();
        for (int step = 0; step < pairs && found.size() < CANDIDATES; step++) {
            List<String> share = IntStream.iterate((pair + step) % pairs, i -> i < names.size(), i -> i + pairs)
                    .mapToObj(names::get)
                    .filter(name -> !taken.contains(name))
                    .toList();
            found.addAll(step == 0 ? share : share.reversed());
        }
        return found.stream().limit(CANDIDATES).toList();
    }
}
