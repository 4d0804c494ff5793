package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Turn;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManyTimersTest {
    private static final int TIMERS = 9_000;

    private final Substations grid = new Substations(1, 2);
    private final List<Instant> fired = new ArrayList<>();

    private void setAll(Turn turn) {
        for (int i = 0; i < TIMERS; i++) {
            turn.setTimer("t" + i, Duration.ofSeconds(1));
        }
    }

    @Test
    void oneAgentFiresThirtyThousandTimersASecond() {
        grid.on("timer", turn -> fired.add(turn.now()));
        grid.run(this::setAll);
        grid.runSeconds(3);

        assertThat(fired).hasSize(TIMERS);
        assertThat(Duration.between(fired.getFirst(), fired.getLast())).isLessThan(Duration.ofMillis(TIMERS / 30));
    }

    @Test
    void anAgentWhoseTimerIsAlwaysOverdueDelaysNeitherMailNorAnothersTimers() {
        List<Duration> lateness = new ArrayList<>();
        Instant[] due = {Instant.MAX};
        grid.await(grid.client.create("punctual", "Crew", "host-1", null));
        grid.on("timer", turn -> {
            if (turn.self().equals(Substations.CREW)) {
                fired.add(turn.now());
                turn.setTimer("flood", Instant.EPOCH);
            } else {
                lateness.add(Duration.between(due[0], turn.now()));
                due[0] = turn.now().plusMillis(20);
                turn.setTimer("tick", due[0]);
            }
        });
        int start = grid.script(turn -> {
            due[0] = turn.now().plusMillis(20);
            turn.setTimer("tick", due[0]);
        });
        grid.run(turn -> {
            turn.send("punctual", start);
            turn.setTimer("flood", Instant.EPOCH);
        });
        for (int i = 0; i < 10; i++) {
            List<Instant> handled = new ArrayList<>();
            grid.run(turn -> handled.add(turn.now()));
            grid.runSeconds(0.05);
            assertThat(handled).hasSize(1);
        }

        assertThat(fired).hasSizeGreaterThan(10_000);
        assertThat(lateness).hasSizeGreaterThan(15).allMatch(late -> late.toMillis() < 5);
    }
}
