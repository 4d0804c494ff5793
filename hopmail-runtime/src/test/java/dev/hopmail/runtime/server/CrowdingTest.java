package dev.hopmail.runtime.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.Cores;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CrowdingTest {
    private static final long STEP_NANOS = 500_000_000;

    private final Crowding crowding = new Crowding(0);
    private long now;
    private Cores.Time time = new Cores.Time(0, 0);

    private boolean crowdedAfter(double seconds, double coresRunning, double coresWaiting) {
        boolean crowded = false;
        for (long end = now + (long) (seconds * 1e9); now < end; ) {
            now += STEP_NANOS;
            time = new Cores.Time(
                    time.runningNanos() + (long) (coresRunning * STEP_NANOS),
                    time.waitingNanos() + (long) (coresWaiting * STEP_NANOS));
            crowded = crowding.review(Map.of(1, time), now);
        }
        return crowded;
    }

    @Test
    void longWaitsCrowdAProcessUntilTheyAreMuchShorter() {
        assertThat(crowdedAfter(10, 4, 2)).isFalse();
        assertThat(crowdedAfter(3, 4, 4)).isTrue();
        assertThat(crowdedAfter(10, 4, 2)).isTrue();
        assertThat(crowdedAfter(5, 4, 0.5)).isFalse();
    }

    @Test
    void neitherAMomentNorANearlyIdleProcessCounts() {
        assertThat(crowdedAfter(10, 4, 1)).isFalse();
        assertThat(crowdedAfter(0.5, 4, 6)).isFalse();
        assertThat(crowdedAfter(10, 0.1, 0.4)).isFalse();
    }
}
