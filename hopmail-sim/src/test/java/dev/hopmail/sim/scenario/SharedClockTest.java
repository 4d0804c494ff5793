package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Turn;
import dev.hopmail.sim.world.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host shares its machine with one of its depot's three servers, and another of them is down. */
class SharedClockTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final Substations grid = new Substations(1, 2, Map.of("host-1", "server-1"));
    private final SimMachine third = grid.cluster.servers().get(2).machine();
    private final List<Long> errorsMillis = new ArrayList<>();

    private void setTimerAndSkew(Duration delay, int hours) {
        grid.on("timer", this::noteError);
        grid.run(turn -> {
            turn.stay();
            turn.setTimer("later", delay);
        });
        grid.runSeconds(2);
        third.kill();
        grid.cluster.servers().getFirst().machine().skewClock(hours * HOUR_MICROS);
        grid.cluster.host("host-1").machine().skewClock(hours * HOUR_MICROS);
    }

    private void noteError(Turn turn) {
        errorsMillis.add(turn.now().toEpochMilli() - SimMachine.trueMicros(grid.world) / 1_000);
    }

    private void expectTurnsAtTheRightTime(int count) {
        assertThat(errorsMillis).hasSize(count).allMatch(error -> Math.abs(error) < 1_100);
    }

    @ParameterizedTest
    @CsvSource({"1, 30", "-1, 640"})
    void theMachinesWrongClockMovesNoTurn(int hours, int seconds) {
        setTimerAndSkew(Duration.ofSeconds(seconds), hours);
        grid.runSeconds(seconds - 10);
        assertThat(errorsMillis).isEmpty();
        grid.run(this::noteError);
        grid.runSeconds(2);

        grid.cluster.restart(third);
        grid.runSeconds(20);
        expectTurnsAtTheRightTime(2);
    }

    @Test
    void withARightClockNothingWaits() {
        setTimerAndSkew(Duration.ofSeconds(640), 0);
        grid.runSeconds(640);

        expectTurnsAtTheRightTime(1);
    }
}
