package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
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
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the moves that bring groups to their map's {@link Quorums}: to its size, near where that is wanted, and otherwise
 * spread over regions or sites. Each group gets there in one move, which keeps the rules of {@link Placement}.
 */
public final class Reshaper {
    private final ClusterMap map;
    private final Set<String> up;
    private final Set<String> unfit;
    private final Placement rules;
    private final Spreader spreader;
    private final Map<String, Server> servers = new HashMap<>();
    private final Map<Integer, Group> groups = new LinkedHashMap<>();
    private final Map<String, Integer> load = new HashMap<>();
    private final Set<String> homeServers = new HashSet<>();
    private final Set<String> depotServers = new HashSet<>();
    private final boolean homesApart;
    private BiPredicate<String, Group> fits = (_, _) -> true;
    private String obstacle = "";

    /** Only servers that are {@code up} get members, and {@code unfit} ones only where a group cannot change its size without them. */
    public Reshaper(ClusterMap map, Set<String> up, Set<String> unfit) {
        this.map = map;
        this.up = up;
        this.unfit = unfit;
        rules = new Placement(map);
        spreader = new Spreader(map.groups(), map.hosts());
        map.servers().forEach(server -> servers.put(server.name(), server));
        for (Group group : map.groups()) {
            groups.put(group.id(), group);
            group.members().forEach(member -> load.merge(member, 1, Integer::sum));
            (group.kind() == Kind.HOME ? homeServers : depotServers)
                    .addAll(group.pool().toList());
        }
        homesApart = Collections.disjoint(homeServers, depotServers);
    }

    /** Gives a server no group that it has no memory for. */
    public Reshaper within(BiPredicate<String, Group> memory) {
        fits = memory;
        return this;
    }

    /**
     * The map's groups once all have moved.
     *
     * @throws IllegalArgumentException if one cannot reach the size
     */
    public static List<Group> finished(ClusterMap map, Set<String> up) {
        Reshaper reshaper = new Reshaper(map, up, Set.of());
        // One group's move can make another's safe.
        do {
            reshaper.groups.replaceAll((_, group) -> group.settled());
            reshaper.obstacle = "";
        } while (!reshaper.moves(Integer.MAX_VALUE, _ -> true).isEmpty());
        if (!reshaper.obstacle.isEmpty()) {
            throw new IllegalArgumentException(reshaper.obstacle);
        }
        return List.copyOf(reshaper.groups.values());
    }

    /** How many groups are moving, have another size than they should, or could move among the servers that are up. */
    public static long pending(ClusterMap map, Set<String> up) {
        Reshaper reshaper = new Reshaper(map, up, Set.of());
        return Stream.concat(
                        map.groups().stream()
                                .filter(group -> group.moving()
                                        || reshaper.size(group)
                                                != group.members().size()),
                        reshaper.moves(Integer.MAX_VALUE, _ -> true).stream())
                .map(Group::id)
                .distinct()
                .count();
    }

    /** What keeps each depot of those regions from being as near or as spread as the map wants it. */
    public static List<String> obstacles(ClusterMap map, Set<String> up, Predicate<String> regions) {
        Reshaper reshaper = new Reshaper(map, up, Set.of());
        List<String> obstacles = new ArrayList<>();
        for (Group group : map.groups()) {
            String region = reshaper.rules.regionOf(group.id());
            if (region != null && regions.test(region) && reshaper.rules.misplaced(group.id(), group.members()) > 0) {
                obstacles.add(group.label() + " cannot move: " + reshaper.obstacleTo(group));
            }
        }
        return obstacles;
    }

    private String obstacleTo(Group group) {
        try {
            var _ = move(group);
            return "no running server is placed to take a member and has room for it; start or add one";
        } catch (IllegalArgumentException refused) {
            return String.valueOf(refused.getMessage());
        }
    }

    /** Up to that many groups that can start to move now, each on its way. */
    public List<Group> moves(int most, Predicate<Group> movable) {
        List<Group> moves = new ArrayList<>();
        for (Group group : List.copyOf(groups.values())) {
            boolean resizes = size(group) != group.members().size();
            // A growth that waits for a dead newcomer can be taken back.
            boolean due = group.moving()
                    ? resizes
                    : moves.size() < most && (resizes || rules.misplaced(group.id(), group.members()) > 0);
            if (due && movable.test(group)) {
                try {
                    move(group).ifPresent(moves::add);
                } catch (IllegalArgumentException refused) {
                    obstacle = resizes ? String.valueOf(refused.getMessage()) : obstacle;
                }
            }
        }
        return moves;
    }

    private int size(Group group) {
        return map.quorums().size() == 0
                ? group.members().size()
                : map.quorums().size();
    }

    private Optional<Group> move(Group group) {
        List<String> members = new ArrayList<>(group.members());
        while (members.size() > size(group)) {
            members.remove(leastNeeded(group, members));
        }
        while (members.size() < size(group)) {
            members.add(newcomer(group, members));
        }
        while (swapOne(group, members, server -> !unfit.contains(server) && hasRoom(server))) {}
        // At a new size it must be spread, or it could not move at all.
        while (members.size() != group.members().size() && swapOne(group, members, _ -> true)) {}
        if (Set.copyOf(members).equals(Set.copyOf(group.members()))) {
            return Optional.empty();
        }
        for (String member : members) {
            if (!up.contains(member)) {
                throw new IllegalArgumentException(
                        member + " is not running, or cannot write to its disk; start, mend or replace it first");
            }
        }
        members.sort(Comparator.comparing(member -> !atHome(member, group)));
        Group next = group.movingTo(List.copyOf(members));
        rules.checkSpread(next, group);
        Map<Integer, Group> after = new HashMap<>(groups);
        after.put(group.id(), next);
        rules.checkSurvival(after.values());
        note(group, next);
        return Optional.of(next);
    }

    private void note(Group old, Group next) {
        groups.put(next.id(), next);
        old.members().forEach(member -> load.merge(member, -1, Integer::sum));
        next.members().forEach(member -> load.merge(member, 1, Integer::sum));
        load.values().removeIf(held -> held == 0);
        next.joining().forEach(member -> spreader.joined(member, without(next.members(), member)));
    }

    /** One that is down or still joining, or else a follower: of the fullest region, and there on the fullest server. */
    private String leastNeeded(Group group, List<String> members) {
        List<String> regions =
                members.stream().map(member -> server(member).region()).toList();
        return Collections.max(
                members,
                Comparator.<String, Boolean>comparing(member -> !up.contains(member))
                        .thenComparing(group.joining()::contains)
                        .thenComparing(member -> !member.equals(members.getFirst()))
                        .thenComparingInt(member ->
                                Collections.frequency(regions, server(member).region()))
                        .thenComparingInt(this::load));
    }

    private String newcomer(Group group, List<String> members) {
        List<Server> others = members.stream().map(this::server).toList();
        return candidates(group, members)
                .min(spreader.safestBeside(others)
                        .thenComparing(server -> unfit.contains(server.name()) || isSpare(server))
                        .thenComparingInt(server -> load(server.name()))
                        .thenComparing(spreader.evenestBeside(others)))
                .orElseThrow(() -> new IllegalArgumentException(
                        "only " + members.size() + " running servers with working disks can hold " + group.label()
                                + "; add more with: hopmail servers add"))
                .name();
    }

    /** Replaces one member so that fewer are misplaced, if any of the suitable servers would do. */
    private boolean swapOne(Group group, List<String> members, Predicate<String> suitable) {
        int misplaced = rules.misplaced(group.id(), members);
        if (misplaced == 0) {
            return false;
        }
        String leader = members.getFirst();
        List<String> order = members.stream()
                .sorted(Comparator.<String, Boolean>comparing(up::contains)
                        .thenComparing(member -> member.equals(leader) && atHome(member, group))
                        .thenComparing(group.members()::contains)
                        .thenComparingInt(member -> -load(member)))
                .toList();
        List<Server> pool = candidates(group, members)
                .filter(server -> suitable.test(server.name()))
                .toList();
        for (String from : order) {
            List<String> rest = without(members, from);
            Optional<Server> to = pool.stream()
                    .filter(server -> rules.misplaced(group.id(), with(rest, server.name())) < misplaced)
                    .min(spreader.safestBeside(rest.stream().map(this::server).toList())
                            .thenComparing(server -> !group.members().contains(server.name()))
                            .thenComparing(this::isSpare)
                            .thenComparingInt(server -> load(server.name())));
            if (to.isPresent()) {
                members.set(members.indexOf(from), to.get().name());
                return true;
            }
        }
        return false;
    }

    /** The first server of a new region must not be given a member of every group in a large cluster. */
    private boolean hasRoom(String server) {
        int others = load.size() - (load.containsKey(server) ? 1 : 0);
        int theirs = groups.size() * map.groupSize() - load(server);
        return load(server) * others < 2 * theirs;
    }

    /** Where homes have servers of their own, they keep them. */
    private Stream<Server> candidates(Group group, List<String> members) {
        Set<String> otherKind = group.kind() == Kind.HOME ? depotServers : homeServers;
        return map.servers().stream()
                .filter(server -> up.contains(server.name())
                        && !members.contains(server.name())
                        && !map.retiring().contains(server.name())
                        && fits.test(server.name(), group)
                        && !(homesApart && otherKind.contains(server.name())));
    }

    private boolean isSpare(Server server) {
        return !homeServers.contains(server.name()) && !depotServers.contains(server.name());
    }

    private boolean atHome(String member, Group group) {
        return server(member).region().equals(rules.regionOf(group.id()));
    }

    private int load(String server) {
        return load.getOrDefault(server, 0);
    }

    private Server server(String name) {
        return Objects.requireNonNull(servers.get(name));
    }

    private static List<String> with(List<String> members, String added) {
        return Stream.concat(members.stream(), Stream.of(added)).toList();
    }

    private static List<String> without(List<String> members, String left) {
        return members.stream().filter(member -> !member.equals(left)).toList();
    }
}
