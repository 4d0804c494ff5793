package dev.hopmail.core.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.store.Name;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HintsTest {
    private final Hints hints = new Hints(100, 0);

    @Test
    void onlyALaterIncarnationReplacesAHint() {
        hints.learn("a", 4, 7);
        hints.learn("a", 5, 6);
        assertThat(hints.get("a")).isEqualTo(new Place(4, 7));
        hints.learn("a", 6, 8);
        assertThat(hints.get("a")).isEqualTo(new Place(6, 8));
    }

    @Test
    void aHintThatIsNotConfirmedLapses() {
        hints.learn("idle", 4, 1);
        hints.learn("busy", 4, 1);
        hints.tick(101);
        hints.learn("busy", 4, 1);
        hints.tick(202);
        assertThat(hints.get("idle")).isNull();
        assertThat(hints.get("busy")).isEqualTo(new Place(4, 1));

        assertThat(hints.getEvenIfLapsed(Name.of("idle"))).isEqualTo(new Place(4, 1));
        hints.tick(303);
        assertThat(hints.getEvenIfLapsed(Name.of("idle"))).isNull();
    }

    @Test
    void itGrowsToHoldAFleet() {
        for (int round = 0; round < 2; round++) {
            IntStream.range(0, 200_000).forEach(i -> hints.learn("a-" + i, i % 50, i + 1L));
        }
        assertThat(IntStream.range(0, 200_000)
                        .filter(i -> new Place(i % 50, i + 1L).equals(hints.get("a-" + i)))
                        .count())
                .isGreaterThan(196_000);
    }

    @Test
    void theHintsOfManyDepotsTakeAnEighthOfTheirServersBudget() {
        int budget = 16 << 20;
        int depots = 64;
        List<String> names =
                IntStream.range(0, 50_000).mapToObj(i -> "agent-" + i).toList();
        hints.growWithin(budget, depots);

        names.forEach(name -> hints.learn(name, 1, 1));

        long kept = names.stream().filter(name -> hints.get(name) != null).count();
        assertThat(depots * kept * 2 * Long.BYTES).isBetween(budget / 16L, budget / 8L);
    }
}
