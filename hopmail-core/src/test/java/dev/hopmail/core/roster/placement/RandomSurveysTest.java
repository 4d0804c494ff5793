package dev.hopmail.core.roster.placement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Planner;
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
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Rounds of the planner in which servers starve, slow down and die at random, while copies and handovers take their time. An
 * exception here would end the roster's leader.
 */
final class RandomSurveysTest {
    private static final int SEEDS = Integer.getInteger("hopmail.surveySeeds", 3);
    private static final int ROUNDS = 100;
    private static final long MILLI = 1_000_000;

    private enum Condition {
        WELL,
        STARVED,
        SLOW,
        COLD,
        LAGGING,
        DOWN
    }

    @ParameterizedTest
    @CsvSource({
        "5, 1, 3, spread",
        "24, 1, 3, spread",
        "24, 2, 4, two-sites",
        "30, 3, 3, near",
        "30, 3, 5, spread",
        "40, 5, 4, spread"
    })
    void everyStepIsSoundAndTheMovesEndOnceNothingChanges(int servers, int regions, int groupSize, String layout) {
        ClusterMap plan = Planner.across(
                "random",
                IntStream.range(0, servers + regions)
                        .mapToObj(i -> new Machine(
                                "m" + i, "m" + i, "region-" + i % regions, i < servers ? 0 : 60, i < servers ? 1 : 0))
                        .toList(),
                7400,
                Layout.DEFAULT.withGroupSize(groupSize),
                List.of());
        Topology founding = new Topology(
                switch (layout) {
                    case "two-sites" -> Planner.twoSites(plan);
                    case "near" -> Planner.near(plan);
                    default -> plan;
                });
        for (int seed = 1; seed <= SEEDS; seed++) {
            Story story = new Story(founding, seed);
            for (int round = 0; round < ROUNDS; round++) {
                story.changeServers();
                story.advance(3);
                story.plan();
            }
            int rounds = 0;
            do {
                story.advance(1);
                assertThat(++rounds)
                        .as("rounds after the last change, with seed %d. The last was %s", seed, story.steps)
                        .isLessThan(ROUNDS);
            } while (story.plan());
        }
    }

    private static final class Story {
        private final SplittableRandom random;
        private final Balance balance = new Balance();
        private final Map<String, Condition> conditions = new TreeMap<>();
        private final Map<Integer, String> leaders = new HashMap<>();
        private final Map<Integer, Survey.Depot> depots = new TreeMap<>();
        private final Map<Integer, Long> settledAges = new HashMap<>();
        private final Map<String, Long> relievedAt = new HashMap<>();
        private Topology topology;
        private List<Step> steps = List.of();
        private long seconds;

        Story(Topology founding, int seed) {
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
            Set<Integer> formed =
                    topology.map().groups().stream().map(Group::id).collect(Collectors.toSet());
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
}
