package dev.hopmail.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RetentionTest {
    /** The seconds of the cuts that are left, after pruning at each. */
    private static List<Long> kept(Retention retention, int everySeconds, int lastSecond) {
        List<Manifest> kept = new ArrayList<>();
        for (long second = 0; second <= lastSecond; second += everySeconds) {
            kept.add(new Manifest("grid", "ours", 1, 0, second, 5, second * 1_000_000, true, List.of(), 0));
            kept.removeAll(retention.expired(kept, Map.of()));
        }
        return kept.stream().map(Manifest::cut).toList();
    }

    @Test
    void aCountKeepsTheNewest() {
        assertThat(kept(new Retention(3, Duration.ZERO), 1, 9)).containsExactly(7L, 8L, 9L);
    }

    @Test
    void anAgeKeepsEachCutOfTheLastMinuteAndOneForEachMinuteBefore() {
        assertThat(kept(new Retention(1, Duration.ofMinutes(4)), 20, 600))
                .containsExactly(360L, 420L, 480L, 540L, 560L, 580L, 600L);
    }

    @Test
    void theNewestStaysHoweverShortTheAge() {
        assertThat(kept(new Retention(1, Duration.ofSeconds(1)), 3_600, 7_200)).containsExactly(7_200L);
    }
}
