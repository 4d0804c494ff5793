package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One machine's wrong clock moves no deadline or timer by more than a second. */
class WrongClockTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final Substations grid = new Substations(1, 2);
    private final List<Long> fired = new ArrayList<>();

    /** Sets a timer and a deadline of five seconds on host-1, for a device at host-5 that is busy for ten. */
    private void expectFiveSeconds() {
        long start = grid.world.now();
        grid.on("timer", _ -> fired.add(grid.world.now() - start));
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> {
            turn.setTimer("soon", Duration.ofSeconds(5));
            turn.effect(Effect.of(GATEWAY, "breaker", "close")
                    .at("host-5")
                    .before(turn.now().plusSeconds(5)));
            turn.hop("host-5");
        });
        grid.runSeconds(3.5);
        assertThat(grid.statuses()).isEmpty();
        grid.runSeconds(6.5);
        grid.failure = null;
        grid.runSeconds(30);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
        assertThat(fired)
                .singleElement()
                .satisfies(nanos -> assertThat(nanos).isBetween(3_900 * World.MILLI, 6_200 * World.MILLI));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "-1, false", "1, true"})
    void aHostsClockIsWrong(int hours, boolean fromItsStart) {
        grid.cluster.host("host-1").machine().skewClock(hours * HOUR_MICROS);
        if (fromItsStart) {
            grid.run(turn -> turn.stay());
            grid.runSeconds(1);
            grid.kill("host-1");
            grid.restart("host-1");
        }
        expectFiveSeconds();
    }

    @Test
    void aHostDoesNotFollowItsLeaderAlone() {
        grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine()
                .skewClock(-HOUR_MICROS);
        grid.runSeconds(15);
        grid.run(turn -> turn.effect(
                Effect.of(GATEWAY, "breaker", "close").before(turn.now().plusSeconds(5))));
        grid.runSeconds(1);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }
}
