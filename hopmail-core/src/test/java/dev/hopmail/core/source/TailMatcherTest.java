package dev.hopmail.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two hosts bring one station's events. */
class TailMatcherTest {
    private static final long NOW_MICROS = 1_000_000_000_000L;

    /**
     * {@code A:x@2} is an event that host A brings, with its tick. {@code A:gap} is a notice of its spool, {@code A:boot} the same
     * under a new boot, and {@code A:slow} sets its clock back by two hours.
     */
    private static String heard(String story) {
        EventTail tail = EventTail.NONE;
        Map<String, Integer> boots = new HashMap<>();
        Map<String, Long> clocks = new HashMap<>();
        List<String> heard = new ArrayList<>();
        for (String step : story.split(" +", -1)) {
            String host = step.substring(0, 1);
            String what = step.substring(2);
            boots.merge(host, what.equals("boot") ? 1 : 0, Integer::sum);
            TailMatcher matcher = new TailMatcher(tail, host, "boot" + boots.get(host), host.equals("B"));
            if (what.equals("slow")) {
                clocks.put(host, NOW_MICROS - 7_200_000_000L);
            } else if (!what.contains("@")) {
                matcher.spoolHasGap();
                heard.add("gap");
            } else {
                long digest = what.hashCode() * 0x9E3779B97F4A7C15L;
                Sighting event = new Sighting(
                        digest,
                        clocks.getOrDefault(host, NOW_MICROS),
                        Sighting.Sort.TIMED,
                        0,
                        Change.NONE,
                        false,
                        true);
                switch (matcher.judge(event, Long.parseLong(what.split("@", -1)[1]), NOW_MICROS, false)) {
                    case NEW -> heard.add(what);
                    case NEW_AFTER_GAP -> heard.addAll(List.of("gap", what));
                    case DOUBTFUL -> heard.add("gap");
                    case LEFT_OUT -> {}
                }
            }
            tail = matcher.tail();
        }
        return String.join(" ", heard).replaceAll("(gap )+gap", "gap");
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(
            delimiter = '|',
            value = {
                "hosts in step share a tick | A:x@1 B:x@1 B:y@1 A:y@1 A:x@1 B:x@1 B:z@2 | x@1 y@1 x@1 z@2",
                "a slow clock hides no overtaking | A:w@1 A:boot A:x@2 B:slow B:x@2 B:gap B:z@3 A:y@2 | w@1 gap x@2 gap z@3 gap",
                "a host does not overtake itself | B:w@1 A:w@1 A:x@2 A:boot A:slow A:y@2 | w@1 x@2 gap y@2",
                "a host that has lost its place adds nothing to that tick | A:w@1 B:w@1 A:gap A:y@2 A:x@2 B:x@2 B:q@2 B:y@2 B:x@2 B:z@3 | w@1 gap y@2 x@2 gap z@3",
                "a gap that came too early is told again | A:w@1 B:w@1 B:gap A:x@2 B:z@3 | w@1 gap x@2 gap z@3",
                "but not if the other host has filled it | A:w@1 B:w@1 B:gap A:x@2 A:y@3 B:x@2 B:y@3 B:z@4 | w@1 gap x@2 y@3 z@4",
                "a spare follows a clock that was set back | A:w@8 A:x@9 B:y@2 B:z@3 | w@8 x@9 y@2 z@3"
            })
    void eventsKeepTheirOrder(String rule, String story, String due) {
        assertThat(heard(story)).as(rule).isEqualTo(due);
    }
}
