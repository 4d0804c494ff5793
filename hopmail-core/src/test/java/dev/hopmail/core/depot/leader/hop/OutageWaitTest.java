package dev.hopmail.core.depot.leader.hop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class OutageWaitTest {
    private static final int FLEET = 20_000;
    private static final int DISTRICT = 143;

    private final Outage outage = new Outage();

    private int ticksWaited(int ticks, IntUnaryOperator downAt) {
        int waited = 0;
        for (int tick = 0; tick < ticks; tick++) {
            outage.observe(downAt.applyAsInt(tick), FLEET);
            waited += outage.unsettled() ? 1 : 0;
        }
        return waited;
    }

    @Test
    void rescuesWaitWhileRegionsAreFailing() {
        assertThat(ticksWaited(400, tick -> DISTRICT + 45 * tick)).isEqualTo(400);
    }

    @Test
    void theyDoNotWaitForTheLastFewDistricts() {
        ticksWaited(100, _ -> 25 * DISTRICT);
        assertThat(ticksWaited(400, tick -> 25 * DISTRICT + tick)).isZero();
    }

    @Test
    void norForDistrictsWhoseNewLeadersFindThemDownAgain() {
        ticksWaited(100, _ -> 28 * DISTRICT);
        assertThat(ticksWaited(400, tick -> (27 + tick / 20 % 2) * DISTRICT)).isZero();
    }

    @Test
    void theNextOutageIsWaitedForAfresh() {
        ticksWaited(100, _ -> 28 * DISTRICT);
        outage.over();
        assertThat(ticksWaited(100, _ -> DISTRICT)).isEqualTo(25);
    }
}
