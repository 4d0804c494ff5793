package dev.hopmail.bench.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.bench.workload.WorkloadFile;
import java.util.List;
import org.junit.jupiter.api.Test;

class OccurrenceTest {
    private static final long SECOND = 1_000_000;

    private final List<Occurrence> occurrences = Occurrence.of(WorkloadFile.parse("w.toml", """
            [[event]]
            do = "link"
            on = "all"
            peer = "all"
            delay = "12ms"

            [[event]]
            at = "5s"
            do = "pause"
            on = "depot:leader"
            for = "2s"

            [[event]]
            at = "15s"
            do = "blackout"
            on = "region:0"
            """));

    @Test
    void aBaselineContainsTheFaultsThatBeganBeforeItsEndAndNoStandingCondition() {
        occurrences.forEach(each -> each.land(new EventTarget(List.of(), ""), each.start()));

        assertThat(Occurrence.faultsBefore(occurrences, 5 * SECOND)).isEmpty();
        assertThat(Occurrence.faultsBefore(occurrences, 15 * SECOND)).containsExactly("pause depot:leader");
        assertThat(Occurrence.faultsBefore(occurrences, 20 * SECOND))
                .containsExactly("pause depot:leader", "blackout region:0");
    }

    @Test
    void aFaultThatNeverLandedIsInNoBaseline() {
        assertThat(Occurrence.faultsBefore(occurrences, 20 * SECOND)).isEmpty();
    }
}
