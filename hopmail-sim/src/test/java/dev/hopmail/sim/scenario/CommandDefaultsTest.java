package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.sim.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that names no host and no deadline acts where and when its agent meant, or not at all. */
class CommandDefaultsTest {
    private final Substations grid = new Substations(1, 2);

    private void command(String connector, String text) {
        grid.run(turn -> turn.effect(Effect.of(connector, "breaker-7", text)));
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void nothingIsOperatedOrReadAtTheLastStopAfterAFailedHop(String connector) {
        grid.kill("host-5");
        grid.runSeconds(5);
        grid.run(turn -> turn.hop("host-5"));
        command(connector, "at once");
        grid.runSeconds(2);
        command(connector, "later");
        grid.run(turn -> turn.read(DeviceRead.of(connector, "breaker-7")));
        grid.runSeconds(2);

        assertThat(grid.attempts).isEmpty();
        assertThat(grid.statuses()).containsExactly(REFUSED, REFUSED);
        assertThat(grid.outcomes).allMatch(outcome -> outcome.detail().contains("hop failed"));
        assertThat(grid.readings).map(DeviceReading::status).containsExactly(DeviceReading.Status.REFUSED);
    }

    @Test
    void eachWayOfChoosingAHostEndsTheDoubt() {
        grid.run(turn -> turn.hop("nowhere"));
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker-7", "named").at(turn.host())));
        grid.runSeconds(1);
        grid.run(turn -> turn.hop(turn.host()));
        command(UNIT, "adopted");
        grid.runSeconds(1);
        grid.run(turn -> turn.hop("nowhere"));
        grid.runSeconds(1);
        grid.await(grid.client.move(CREW, "host-1"));
        command(UNIT, "moved");
        grid.run(turn -> turn.hop("nowhere"));
        grid.runSeconds(1);
        grid.run(turn -> turn.hop("host-3"));
        command(UNIT, "hopped");
        grid.runSeconds(2);

        assertThat(grid.operated).containsExactly("named@host-1", "adopted@host-1", "moved@host-1", "hopped@host-3");
    }

    /** A drain moves the agent from host-1, which is then in service again. Returns where the agent is. */
    private String displace() {
        grid.cluster.administrator().drain(List.of("host-1"), true);
        grid.runSeconds(2);
        grid.cluster.administrator().drain(List.of("host-1"), false);
        grid.runSeconds(1);
        String refuge = grid.host();
        assertThat(refuge).isNotEqualTo("host-1");
        return refuge;
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void aCommandBehindAnAdoptionThatWaitsActsAtTheAdoptedHost(String connector) {
        String refuge = displace();
        grid.run(turn -> {
            turn.effect(Effect.of(connector, "breaker-7", "before"));
            turn.hop(turn.host());
        });
        command(connector, "after");
        grid.runSeconds(10);

        assertThat(grid.operated).containsExactly("before@host-1", "after@" + refuge);
    }

    @Test
    void aTurnThatCommandsBehindAnAdoptionRunsOnlyAfterIt() {
        grid.answerNanos = 2 * World.SECOND;
        displace();
        List<Instant> runs = new ArrayList<>();
        grid.run(turn -> {
            turn.effect(Effect.of(UNIT, "breaker-7", "before").at(turn.host()));
            turn.hop(turn.host());
        });
        grid.run(turn -> {
            runs.add(turn.now());
            turn.effect(Effect.of(UNIT, "breaker-7", "after"));
        });
        grid.runSeconds(10);

        assertThat(grid.statuses()).hasSize(2);
        assertThat(runs.getLast()).isAfter(runs.getFirst().plusSeconds(1));
    }

    @Test
    void anAgentThatAdoptsEachHostOnArrivalComesToRest() {
        grid.on("arrival", turn -> {
            turn.hop(turn.host());
            turn.effect(Effect.of(UNIT, "lamp", "reset").at(turn.host()));
        });
        grid.run(turn -> turn.hop("host-3"));
        grid.runSeconds(5);
        command(UNIT, "after");
        grid.runSeconds(1);

        assertThat(grid.operated).containsExactly("reset@host-3", "reset@host-3", "after@host-3");
    }

    @Test
    void anAdoptionAfterAFailedHopOperatesNothingAtTheLastStop() {
        String refuge = displace();
        grid.run(turn -> turn.hop("nowhere"));
        grid.runSeconds(0.2);
        grid.run(turn -> {
            turn.hop(turn.host());
            turn.effect(Effect.of(UNIT, "breaker-7", "with it"));
        });
        command(UNIT, "after");
        grid.runSeconds(10);

        assertThat(grid.operated).containsExactly("after@" + refuge);
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void commandsBehindAHopThatWaitsActAtItsDestination(String connector) {
        grid.answerNanos = 2 * World.SECOND;
        for (String next : List.of("host-3", "host-4", "host-5")) {
            grid.run(turn -> {
                turn.effect(Effect.of(connector, "breaker-7", "before " + next));
                turn.hop(next);
            });
        }
        grid.runSeconds(10);

        assertThat(grid.operated)
                .containsExactly("before host-3@host-1", "before host-4@host-3", "before host-5@host-4");
        assertThat(grid.host()).isEqualTo("host-5");
    }

    @Test
    void aCommandBehindAHopThatWaitsAndThenFailsIsRefused() {
        grid.answerNanos = 8 * World.SECOND;
        command(UNIT, "here");
        grid.run(turn -> turn.hop("host-5"));
        command(UNIT, "there");
        grid.runSeconds(1);
        grid.kill("host-5");
        grid.runSeconds(20);

        assertThat(grid.operated).containsExactly("here@host-1");
        assertThat(grid.statuses()).containsExactlyInAnyOrder(CONFIRMED, REFUSED);
    }

    @Test
    void anOperatorWhoCancelsAWaitingMoveLetsTheTurnsBehindItRun() {
        grid.answerNanos = 3 * World.SECOND;
        command(UNIT, "first");
        grid.runSeconds(1);
        var _ = grid.client.move(CREW, "host-5");
        grid.runSeconds(1);
        command(UNIT, "second");
        grid.runSeconds(2);
        command(UNIT, "third");
        grid.runSeconds(1);
        assertThat(grid.inspect().unfinishedEffects()).isOne();
        grid.await(grid.client.move(CREW, "host-1"));
        grid.runSeconds(8);

        assertThat(grid.operated).containsExactly("first@host-1", "second@host-1", "third@host-1");
    }

    @Test
    void aCommandForADeviceWithoutIdsDoesNotActHoursLate() {
        grid.failure = new IllegalStateException("no answer");
        command(UNIT, "open");
        command(UNIT, "close");
        grid.runSeconds(1);
        grid.failure = null;
        grid.runSeconds(120);
        grid.await(grid.client.resolve(CREW, grid.attempts.getFirst().id(), true));
        grid.runSeconds(2);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, EXPIRED, CONFIRMED);
    }

    @Test
    void aCommandForADeviceWithIdsIsTriedUntilItAnswers() {
        grid.failure = AttemptException.notSent("no connection");
        command(GATEWAY, "close");
        grid.runSeconds(120);
        grid.failure = null;
        grid.runSeconds(31);

        assertThat(grid.operated).containsExactly("close@host-1");
    }
}
