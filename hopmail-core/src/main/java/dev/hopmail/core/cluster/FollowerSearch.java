package dev.hopmail.core.cluster;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Improves new groups' followers, so that two servers share as few groups as they can: losing both then stops as few.
 * Choosing group by group misses such placements, so this anneals, from a fixed seed. Leaders stay where they are.
 */
final class FollowerSearch {
    private static final int STEPS_PER_GROUP = 4_000;
    private static final int MOST_STEPS = 400_000;
    private static final double FIRST_TEMPERATURE = 0.8;
    private static final int PAIR_WEIGHT = 2;

    private final List<Server> pool;
    private final Spreader spreader;
    private final Map<String, Integer> numbers = new HashMap<>();
    private final int[][] shared;
    private final int[] held;
    private final int[] inherited;

    FollowerSearch(List<Server> pool, Spreader spreader) {
        this.pool = pool;
        this.spreader = spreader;
        pool.forEach(server -> numbers.put(server.name(), numbers.size()));
        shared = new int[pool.size()][pool.size()];
        held = new int[pool.size()];
        inherited = new int[pool.size()];
    }

    /** Those groups, better placed. The groups of earlier calls count, and stay as they were. */
    List<Group> improve(List<Group> groups, boolean heirsStay) {
        if (groups.getFirst().members().size() == pool.size()) {
            return groups;
        }
        int[][] members = groups.stream()
                .map(group -> group.members().stream().mapToInt(numbers::get).toArray())
                .toArray(int[][]::new);
        for (int[] group : members) {
            count(group, 1);
        }
        anneal(members, heirsStay ? 2 : 1);
        return IntStream.range(0, members.length)
                .mapToObj(i -> new Group(groups.get(i).id(), groups.get(i).kind(), withHeir(members[i], heirsStay)))
                .toList();
    }

    private void anneal(int[][] members, int fixed) {
        Random random = new Random(0);
        int steps = Math.min(MOST_STEPS, STEPS_PER_GROUP * members.length);
        for (int step = 0; step < steps; step++) {
            int[] group = members[random.nextInt(members.length)];
            int place = fixed + random.nextInt(group.length - fixed);
            int from = group[place];
            int to = random.nextInt(pool.size());
            if (IntStream.of(group).anyMatch(member -> member == to)) {
                continue;
            }
            long before = count(group, -1);
            group[place] = to;
            long rise = count(group, 1) - before;
            double temperature = FIRST_TEMPERATURE * (steps - step) / steps;
            if (random.nextDouble() >= StrictMath.exp(-rise / temperature) || !asSafe(group, from, to)) {
                count(group, -1);
                group[place] = from;
                count(group, 1);
            }
        }
    }

    /** Adds or takes away a group, and returns its cost: how much its servers and their pairs hold besides. */
    private long count(int[] group, int change) {
        long cost = 0;
        int own = Math.max(0, change);
        for (int i = 0; i < group.length; i++) {
            held[group[i]] += change;
            cost += held[group[i]] - own;
            for (int j = 0; j < i; j++) {
                shared[group[i]][group[j]] += change;
                shared[group[j]][group[i]] += change;
                cost += (long) PAIR_WEIGHT * (shared[group[i]][group[j]] - own);
            }
        }
        return cost;
    }

    private boolean asSafe(int[] group, int from, int to) {
        List<Server> others = IntStream.of(group)
                .filter(member -> member != to)
                .mapToObj(pool::get)
                .toList();
        return spreader.safestBeside(others).compare(pool.get(to), pool.get(from)) <= 0;
    }

    /** Puts second the follower that is heir to the fewest, so that a dark region's leaders fall to many servers. */
    private List<String> withHeir(int[] group, boolean heirsStay) {
        List<Integer> order = new ArrayList<>(IntStream.of(group).boxed().toList());
        order.subList(heirsStay ? 2 : 1, order.size()).sort(Comparator.comparingInt(member -> inherited[member]));
        inherited[order.get(1)]++;
        return order.stream().map(member -> pool.get(member).name()).toList();
    }
}
