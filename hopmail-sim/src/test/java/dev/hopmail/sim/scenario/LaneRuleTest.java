package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.MailHeader;
import dev.hopmail.core.mail.MailStore;
import dev.hopmail.core.mail.PackedLanes;
import dev.hopmail.core.store.Name;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A race too narrow for a few hundred seeds to be sure of reaching. */
class LaneRuleTest {
    @Test
    void aLateRepeatOfVouchedMailIsInDoubtAgainOnceItsLaneIsForgotten() {
        Lanes lanes = new MailHeader("agent", new MailStore()) {}.lanes();
        lanes.restore(new Lanes.Image(PackedLanes.of(Map.of()), 10, 0, Map.of()));
        assertThat(lanes.judge("s", 5, Lanes.NONE, Lanes.UNVOUCHED)).isEqualTo(Lanes.Verdict.DOUBT);
        long vouched = lanes.sweeps();
        assertThat(lanes.judge("s", 5, Lanes.NONE, vouched)).isEqualTo(Lanes.Verdict.NEXT);
        lanes.advance(Name.of("s"), 5);

        assertThat(lanes.forget(Name.of("s"), 5)).isTrue();
        assertThat(lanes.judge("s", 5, Lanes.NONE, vouched)).isEqualTo(Lanes.Verdict.DOUBT);
    }
}
