package dev.hopmail.core.roster.placement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.placement.PlacementPlanner.Step;
import dev.hopmail.core.roster.state.Balance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A cluster as its planner sees it, in rounds of three seconds. */
final class PlannerStory {
    private static final long MILLI = 1_000_000;

    private enum Condition {
        WELL,
        STARVED,
        SLOW,
        COLD,
        LAGGING,
        DOWN
    }

    private final SplittableRandom random;
    private final Balance balance = new Balance();
    private final Map<String, Condition> conditions = new TreeMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<Integer, Survey.Depot> depots = new TreeMap<>();
    private final Map<Integer, Long> settledAges = new HashMap<>();
    private final Map<String, Long> relievedAt = new HashMap<>();
    Topology topology;
    int copies;
    List<Step> steps = List.of();
    private long seconds;

    PlannerStory(Topology founding, int seed) {
        random = new SplittableRandom(seed);
        topology = founding;
        founding.map().servers().forEach(server -> conditions.put(server.name(), Condition.WELL));
        founding.map()
                .groups()
                .forEach(group -> leaders.put(group.id(), group.members().getFirst()));
    }

    void changeServers() {
        conditions.replaceAll((_, old) -> {
            if (old != Condition.WELL) {
                return random.nextInt(8) == 0 ? Condition.WELL : old;
            }
            int draw = random.nextInt(150);
            return draw < Condition.values().length ? Condition.values()[draw] : draw < 9 ? Condition.STARVED : old;
        });
        topology.depots().forEach(id -> depots.put(id, depot(Survey.NEVER)));
        leaders.keySet().forEach(id -> settledAges.put(id, SECONDS.toNanos(1L << random.nextInt(12))));
    }

    /** Spells begin and end once in that many rounds. The load is even, and the planner alone unsettles groups. */
    void changeSpells(int beginOneIn, int endOneIn) {
        List<Condition> spells = List.of(Condition.STARVED, Condition.SLOW, Condition.COLD);
        conditions.replaceAll((_, old) -> {
            if (old != Condition.WELL) {
                return random.nextInt(endOneIn) == 0 ? Condition.WELL : old;
            }
            return random.nextInt(beginOneIn) == 0 ? spells.get(random.nextInt(spells.size())) : old;
        });
        long never = Survey.NEVER;
        for (int id : topology.usedDepots()) {
            int late = conditions.get(leaders.get(id)) == Condition.STARVED ? 500 : 10;
            depots.put(
                    id,
                    new Survey.Depot(
                            true, 30, false, late, false, false, 1_000, 1_000, 0, never, never, never, never, never,
                            never));
        }
        settledAges.replaceAll((_, age) -> age + SECONDS.toNanos(3));
        steps.forEach(step -> settledAges.put(step.next().id(), 0L));
    }

    private Survey.Depot depot(long overloadAge) {
        boolean hot = random.nextInt(10) == 0;
        long never = Survey.NEVER;
        return new Survey.Depot(
                random.nextInt(10) > 0,
                hot ? 90 : 30,
                random.nextInt(10) == 0,
                random.nextInt(10) == 0 ? 500 : 10,
                random.nextBoolean(),
                random.nextInt(20) == 0,
                1_000,
                random.nextLong(800, 1_200),
                hot ? HostMoves.HOT_REPORTS : 0,
                never,
                never,
                never,
                never,
                never,
                overloadAge);
    }

    /** One in that many copies ends, and as many handovers. */
    void advance(int oneIn) {
        seconds += 3;
        edit(topology.map().groups().stream()
                .filter(group -> group.moving() && group.joining().stream().allMatch(this::up))
                .filter(_ -> random.nextInt(oneIn) == 0)
                .map(Group::settled)
                .toList());
        for (Group group : topology.map().groups()) {
            if (random.nextInt(oneIn) == 0) {
                group.members().stream()
                        .filter(member -> up(member) && !group.joining().contains(member))
                        .findFirst()
                        .ifPresent(member -> leaders.put(group.id(), member));
            }
        }
    }

    /** Says whether any group changed. */
    boolean plan() {
        Survey survey = survey();
        assertThat(new Standings(survey).ranking()).allMatch(standing -> standing.load() >= 0);
        steps = PlacementPlanner.plan(survey, true).steps();
        assertThat(steps).extracting(step -> step.next().id()).doesNotHaveDuplicates();
        List<Group> before = topology.map().groups();
        steps.forEach(this::take);
        copies += (int) steps.stream().filter(Step::copies).count();
        Placement.check(topology.map(), steps.stream().map(Step::next).toList(), before, Set.of());
        return !steps.isEmpty();
    }

    private void take(Step step) {
        Group next = step.next();
        Group old = topology.map().groups().stream()
                .filter(group -> group.id() == next.id())
                .findAny()
                .orElseThrow();
        assertThat(next.members()).doesNotHaveDuplicates().contains(step.to());
        assertThat(next.joining()).hasSizeLessThan(2);
        if (step.action().equals(Step.LEADER)) {
            assertThat(next.members()).containsExactlyInAnyOrderElementsOf(old.members());
            assertThat(step.copies()).as("%s copies", step).isFalse();
        } else if (!old.members().containsAll(next.members())) {
            assertThat(step.copies()).as("%s copies", step).isTrue();
        }
        String owed = balance.displaced.getOrDefault(next.id(), "");
        if (step.blame() != PlacementPlanner.Blame.NONE) {
            relievedAt.put(step.from(), seconds);
        }
        if (step.blame() == PlacementPlanner.Blame.OVERLOADED) {
            depots.put(next.id(), depot(0));
        }
        if (step.owed() != null) {
            owed = step.owed();
        } else if (!owed.isEmpty() && !next.members().contains(owed)) {
            owed = step.to();
        }
        if (owed.isEmpty()) {
            balance.displaced.remove(next.id());
        } else {
            assertThat(next.members())
                    .as("those that can be owed the lead after %s", step)
                    .contains(owed);
            balance.displaced.put(next.id(), owed);
        }
        edit(List.of(next));
    }

    private void edit(List<Group> groups) {
        topology = topology.edited(topology.map().withLists(List.of(), groups, List.of(), List.of(), List.of()));
    }

    private boolean up(String server) {
        return conditions.get(server) != Condition.DOWN;
    }

    private Survey survey() {
        Map<String, Survey.Server> servers = new TreeMap<>();
        topology.map().servers().stream()
                .map(Server::name)
                .filter(this::up)
                .forEach(name -> servers.put(name, server(name)));
        Set<Integer> formed = topology.map().groups().stream().map(Group::id).collect(Collectors.toSet());
        return new Survey(
                topology,
                balance,
                servers,
                depots,
                Map.of(),
                Set.of(),
                formed,
                Map.of(),
                settledAges,
                SECONDS.toNanos(seconds));
    }

    private Survey.Server server(String name) {
        Condition condition = conditions.get(name);
        long delay = (condition == Condition.SLOW ? 30 : 2) * MILLI;
        List<Integer> leads = new ArrayList<>(leaders.keySet());
        leads.removeIf(group -> !name.equals(leaders.get(group)));
        boolean lags = condition == Condition.LAGGING;
        return new Survey.Server(
                delay,
                delay,
                delay,
                delay,
                delay,
                MILLI,
                0,
                condition == Condition.STARVED ? 50 : 0,
                condition == Condition.STARVED ? 50 : 0,
                condition == Condition.COLD,
                "",
                0,
                MILLI,
                MILLI,
                leads,
                seconds - relievedAt.getOrDefault(name, -100L) < 100,
                false,
                lags ? "its disk is slow" : "",
                lags ? Set.copyOf(topology.depotsOn(name)) : Set.of(),
                false);
    }
}
