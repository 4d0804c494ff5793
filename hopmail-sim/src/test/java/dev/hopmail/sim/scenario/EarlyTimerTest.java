package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Turn;
import dev.hopmail.sim.world.SimMachine;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyTimerTest {
    private final Substations grid = new Substations(1, 2);
    private final List<Duration> lateness = new ArrayList<>();
    private Instant due = Instant.EPOCH;

    private void setTimer(Turn turn) {
        due = turn.now();
        turn.setTimer("again", due);
    }

    /** A timer that is always due shares a job with each message, whose handler runs first. */
    @Test
    void aClockThatIsSetBackBeforeATimersTurnDoesNotMakeItEarly() {
        SimMachine host = grid.cluster.host("host-1").machine();
        grid.on("timer", turn -> {
            lateness.add(Duration.between(due, turn.now()));
            if (lateness.size() < 5_000) {
                setTimer(turn);
            }
        });
        grid.run(this::setTimer);
        for (int step = 0; step < 10; step++) {
            grid.run(_ -> host.skewClock(host.skewMicros() - 50_000));
            grid.runSeconds(0.06);
        }
        grid.runSeconds(30);

        assertThat(lateness).hasSize(5_000).filteredOn(Duration::isNegative).isEmpty();
    }
}
