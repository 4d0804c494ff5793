package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses servers for groups: far apart, seldom together, and so that members, leaders and their heirs are spread evenly. */
public final class Spreader {
    private final Map<String, Integer> members = new HashMap<>();
    private final Map<String, Integer> leaders = new HashMap<>();
    private final Map<List<String>, Integer> heirs = new HashMap<>();
    private final Map<Set<String>, Integer> pairs = new HashMap<>();
    private final Set<String> hostMachines = new HashSet<>();

    public Spreader(List<Group> placed, List<ClusterMap.Host> hosts) {
        placed.forEach(group -> count(group.members()));
        hosts.forEach(host -> hostMachines.add(host.machine()));
    }

    private void count(List<String> group) {
        leaders.merge(group.getFirst(), 1, Integer::sum);
        heirs.merge(group.stream().limit(2).toList(), 1, Integer::sum);
        for (int i = 0; i < group.size(); i++) {
            joined(group.get(i), group.subList(0, i));
        }
    }

    /** The members of a new group, led from {@code region} if the pool has a server there. */
    public List<String> choose(List<Server> pool, int size, @Nullable String region) {
        if (pool.size() < size) {
            throw new IllegalArgumentException(
                    "a group of " + size + " needs " + size + " servers, and has " + pool.size() + " to choose from");
        }
        return chooseLedBy(
                Collections.min(
                        pool,
                        Comparator.<Server, Boolean>comparing(
                                        server -> !server.region().equals(region))
                                .thenComparing(server -> hostMachines.contains(server.machine()))
                                .thenComparingInt(server -> leaders.getOrDefault(server.name(), 0))
                                .thenComparingInt(this::load)),
                pool,
                size);
    }

    /** The members of a new group, with that one first. The pool must have enough. */
    public List<String> chooseLedBy(Server first, List<Server> pool, int size) {
        List<Server> chosen = new ArrayList<>(List.of(first));
        while (chosen.size() < size) {
            chosen.add(ranked(pool, chosen).getFirst());
        }
        // The second takes over if the first fails. One server's leaders must not all fall to the same other.
        String leader = chosen.getFirst().name();
        chosen.subList(1, size)
                .sort(Comparator.comparingInt(server -> heirs.getOrDefault(List.of(leader, server.name()), 0)));
        return counted(chosen);
    }

    private List<String> counted(List<Server> chosen) {
        List<String> names = chosen.stream().map(Server::name).toList();
        count(names);
        return names;
    }

    /**
     * Those depots under the same leaders, each with an heir that leads none. The depots of one region get different heirs as far
     * as there are enough, since they may all fail together.
     */
    List<Group> withIdleHeirs(List<Group> depots, List<Server> pool) {
        Map<String, Server> idle = new LinkedHashMap<>();
        pool.forEach(server -> idle.put(server.name(), server));
        List<Server> firsts = depots.stream()
                .map(depot -> Objects.requireNonNull(idle.get(depot.members().getFirst())))
                .toList();
        firsts.forEach(first -> idle.remove(first.name()));
        Map<List<String>, Integer> inherited = new HashMap<>();
        List<Group> placed = new ArrayList<>();
        for (Group depot : depots) {
            Server first = firsts.get(placed.size());
            List<Server> chosen = new ArrayList<>(List.of(first));
            Server heir = Collections.min(
                    pool.stream().filter(server -> !server.equals(first)).toList(),
                    safestBeside(chosen)
                            .thenComparing(server -> !idle.containsKey(server.name()))
                            .thenComparingInt(
                                    server -> inherited.getOrDefault(List.of(first.region(), server.name()), 0))
                            .thenComparingInt(this::load));
            inherited.merge(List.of(first.region(), heir.name()), 1, Integer::sum);
            chosen.add(heir);
            while (chosen.size() < depot.members().size()) {
                chosen.add(ranked(pool, chosen).getFirst());
            }
            placed.add(new Group(depot.id(), depot.kind(), counted(chosen)));
        }
        return placed;
    }

    /** The members of a new home, whose first two lead none of those depots. */
    List<String> chooseBeside(List<Group> depots, List<Server> pool, int size) {
        Set<String> busy =
                depots.stream().map(depot -> depot.members().getFirst()).collect(Collectors.toSet());
        Comparator<Server> idle = Comparator.comparing(server -> busy.contains(server.name()));
        List<Server> chosen = new ArrayList<>(List.of(Collections.min(
                pool,
                idle.thenComparing(server -> hostMachines.contains(server.machine()))
                        .thenComparingInt(server -> leaders.getOrDefault(server.name(), 0))
                        .thenComparingInt(this::load))));
        chosen.add(Collections.min(ranked(pool, chosen), safestBeside(chosen).thenComparing(idle)));
        while (chosen.size() < size) {
            chosen.add(ranked(pool, chosen).getFirst());
        }
        return counted(chosen);
    }

    /** The servers of the pool that could join those others in a group, the best first. */
    public List<Server> ranked(List<Server> pool, List<Server> others) {
        return pool.stream()
                .filter(server -> !others.contains(server))
                .sorted(safestBeside(others).thenComparing(evenestBeside(others)))
                .toList();
    }

    /** Orders servers by how much they share with those others already, and then by how much they hold. */
    Comparator<Server> evenestBeside(List<Server> others) {
        return Comparator.<Server>comparingInt(server -> others.stream()
                        .mapToInt(other -> pairs.getOrDefault(Set.of(server.name(), other.name()), 0))
                        .sum())
                .thenComparingInt(this::load);
    }

    /** Orders servers by how likely they are to fail together with those others, or with hosts. */
    Comparator<Server> safestBeside(List<Server> others) {
        return Comparator.<Server>comparingLong(server -> sharing(others, server, Server::machine))
                .thenComparingLong(server -> sharing(others, server, Server::region))
                .thenComparingLong(server -> sharing(others, server, Placement::placeOf))
                .thenComparing(server -> hostMachines.contains(server.machine()));
    }

    /** Notes that a server has joined those others in a group. */
    public void joined(String server, List<String> others) {
        members.merge(server, 1, Integer::sum);
        others.forEach(other -> pairs.merge(Set.of(server, other), 1, Integer::sum));
    }

    private int load(Server server) {
        return members.getOrDefault(server.name(), 0);
    }

    private static long sharing(List<Server> others, Server server, Function<Server, Object> part) {
        return others.stream()
                .filter(other -> part.apply(other).equals(part.apply(server)))
                .count();
    }
}
