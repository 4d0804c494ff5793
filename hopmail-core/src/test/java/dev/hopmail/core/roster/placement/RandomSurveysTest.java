package dev.hopmail.core.roster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Rounds of the planner in which servers starve, slow down and die at random, while copies and handovers take their time.
 */
final class RandomSurveysTest {
    private static final int SEEDS = Integer.getInteger("hopmail.surveySeeds", 3);
    private static final int ROUNDS = 100;
    private static final int ROUNDS_AN_HOUR = 1_200;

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
            PlannerStory story = new PlannerStory(founding, seed);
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

    /** {@code -Dhours=24} makes it a day, in which each server has about a hundred spells. */
    @Test
    void slowSpellsLeaveTheDepotsOf200ServersAsWellSpreadAsTheyBegan() {
        List<Machine> machines = IntStream.range(0, 205)
                .mapToObj(i -> new Machine("m" + i, "m" + i, "region-" + i % 5, i < 200 ? 0 : 800, i < 200 ? 1 : 0))
                .toList();
        Topology founding = new Topology(Planner.across("day", machines, 7400, Layout.DEFAULT, List.of()));
        PlannerStory story = new PlannerStory(founding, 1);

        for (int round = 0; round < ROUNDS_AN_HOUR * Integer.getInteger("hours", 1); round++) {
            story.changeSpells(240, 60);
            story.advance(3);
            story.plan();
        }
        for (int round = 0; round < ROUNDS_AN_HOUR / 2; round++) {
            story.changeSpells(Integer.MAX_VALUE, 1);
            story.advance(3);
            story.plan();
        }

        Topology ended = story.topology;
        System.out.printf(
                ">> %d copies. Servers by their depots: %s, then %s%n", story.copies, spread(founding), spread(ended));
        assertThat(story.copies).isPositive();
        assertThat(story.steps).isEmpty();
        assertThat(ended.map().groups()).noneMatch(ClusterMap.Group::moving);
        assertThat(ended.usedDepots())
                .extracting(depot -> ended.members(depot).getFirst())
                .doesNotHaveDuplicates();
        assertThat(spread(ended).lastKey()).isLessThanOrEqualTo(spread(founding).lastKey());
        assertThat(spread(ended).getOrDefault(0, 0L))
                .isLessThanOrEqualTo(spread(founding).getOrDefault(0, 0L));
    }

    private static SortedMap<Integer, Long> spread(Topology topology) {
        return topology.map().servers().stream()
                .collect(Collectors.groupingBy(
                        server -> topology.depotsOn(server.name()).size(), TreeMap::new, Collectors.counting()));
    }
}
