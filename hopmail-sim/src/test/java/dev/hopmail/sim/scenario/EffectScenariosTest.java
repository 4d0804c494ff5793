package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where and when a command acts, and whether its outcome is true. */
class EffectScenariosTest {
    private final Substations grid = new Substations(1, 2);

    private static Effect command(String connector, String text) {
        return Effect.of(connector, "breaker-7", text);
    }

    private static void cycle(Turn turn, String connector) {
        turn.effect(command(connector, "open"));
        turn.effect(command(connector, "close"));
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void aHopWaitsForSlowLocalEffects(String connector) {
        grid.answerNanos = 3 * World.SECOND;
        grid.run(turn -> {
            cycle(turn, connector);
            turn.hop("host-5");
        });
        grid.runSeconds(8);

        assertThat(grid.operated).containsExactly("open@host-1", "close@host-1");
        assertThat(grid.statuses()).containsExactly(CONFIRMED, CONFIRMED);
        assertThat(grid.host()).isEqualTo("host-5");
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void aHopWaitsForTheEffectsOfATurnStillInFlight(String connector) {
        grid.run(turn -> turn.effect(command(connector, "open")));
        grid.run(turn -> turn.hop("host-5"));
        grid.runSeconds(2);

        assertThat(grid.operated).containsExactly("open@host-1");
        assertThat(grid.host()).isEqualTo("host-5");
    }

    @ParameterizedTest
    @ValueSource(strings = {GATEWAY, UNIT})
    void aCrashSendsNoCommandToAnotherSubstation(String connector) {
        grid.run(turn -> cycle(turn, connector));
        grid.awaitAttempt();
        grid.kill("host-1");
        grid.runSeconds(10);
        grid.await(grid.client.resolve(CREW, grid.attempts.getFirst().id(), true));
        grid.runSeconds(2);

        assertThat(grid.operated).containsExactly("open@host-1");
        assertThat(grid.statuses()).containsExactly(UNKNOWN, CONFIRMED, REFUSED);
        assertThat(List.copyOf(grid.outcomes).getLast().detail()).contains("bound to host-1", "it is down");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anAgentGoesBackToItsRestartedHostToFinish(int districtSize) {
        Substations other = new Substations(1, districtSize);
        other.run(turn -> cycle(turn, GATEWAY));
        other.awaitAttempt();
        other.kill("host-1");
        other.runSeconds(3);
        assertThat(other.host()).isNotEqualTo("host-1");
        other.restart("host-1");
        other.runSeconds(5);

        assertThat(other.operated).containsExactly("open@host-1", "close@host-1");
        assertThat(other.statuses()).containsExactly(CONFIRMED, CONFIRMED);
    }

    @Test
    void onlyAChoiceByNameChangesWhereCommandsGo() {
        grid.kill("host-1");
        grid.runSeconds(3);
        String refuge = grid.host();
        grid.run(turn -> turn.effect(command(UNIT, "astray")));
        grid.runSeconds(7);
        grid.await(grid.client.move(CREW, refuge));
        grid.run(turn -> turn.effect(command(UNIT, "chosen")));
        grid.runSeconds(1);

        assertThat(grid.operated).containsExactly("chosen@" + refuge);
        assertThat(grid.statuses()).containsExactly(REFUSED, CONFIRMED);
    }

    @Test
    void anEffectThatNamesAHostActsThereOrNowhere() {
        grid.run(turn -> turn.effect(command(UNIT, "nowhere").at("host-3")));
        grid.runSeconds(1);
        grid.run(turn -> {
            turn.effect(command(UNIT, "there").at("host-5"));
            turn.effect(command(UNIT, "here"));
            turn.hop("host-5");
        });
        grid.runSeconds(1);

        assertThat(grid.operated).containsExactly("here@host-1", "there@host-5");
        assertThat(grid.statuses()).containsExactly(REFUSED, CONFIRMED, CONFIRMED);
    }

    @Test
    void aDrainFinishesWhatWasRecordedAndIsNotHeldByWhatFollows() {
        grid.answerNanos = World.SECOND;
        grid.run(turn -> cycle(turn, UNIT));
        grid.awaitAttempt();
        grid.cluster.administrator().drain(List.of("host-1"), true);
        for (int i = 0; i < 10; i++) {
            grid.runSeconds(0.5);
            grid.run(turn -> turn.effect(command(UNIT, "late")));
        }
        assertThat(grid.host()).isNotEqualTo("host-1");
        grid.runSeconds(10);

        assertThat(grid.operated).containsExactly("open@host-1", "close@host-1");
        assertThat(grid.statuses()).hasSize(12).containsOnly(CONFIRMED, REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"NOT_SENT, EXPIRED", "TURNED_AWAY, REFUSED", "UNCERTAIN, UNKNOWN"})
    void attemptsStopAtTheDeadlineAndTheOutcomeSaysHowFarTheyGot(
            AttemptException.Reach reach, Outcome.Status expected) {
        grid.failure = failure(reach);
        grid.run(turn -> turn.effect(command(GATEWAY, "close").within(Duration.ofSeconds(3))));
        grid.awaitAttempt();
        grid.failure = AttemptException.notSent("no connection");
        grid.runSeconds(3.1);
        assertThat(grid.statuses()).containsExactly(expected);
        grid.failure = null;
        grid.runSeconds(40);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.attempts).hasSizeGreaterThan(2).allMatch(attempt -> attempt.deadline() != null);
    }

    @ParameterizedTest
    @CsvSource({"NOT_SENT, CONFIRMED, 1", "TURNED_AWAY, REFUSED, 0", "UNCERTAIN, UNKNOWN, 0"})
    void aCommandWithoutIdsIsTriedAgainOnlyWhileNothingWasSent(
            AttemptException.Reach later, Outcome.Status expected, int actions) {
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(command(UNIT, "close")));
        grid.runSeconds(1);
        assertThat(grid.statuses()).isEmpty();

        grid.failure = failure(later);
        grid.runSeconds(4);
        grid.failure = null;
        grid.runSeconds(60);

        assertThat(grid.statuses()).containsExactly(expected);
        assertThat(grid.operated).hasSize(actions);
    }

    @Test
    void aCommandWithoutIdsThatNeverFindsAConnectionExpires() {
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(command(UNIT, "close")));
        grid.runSeconds(61);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
    }

    private static AttemptException failure(AttemptException.Reach reach) {
        return switch (reach) {
            case NOT_SENT -> AttemptException.notSent("no connection");
            case TURNED_AWAY -> AttemptException.turnedAway("HTTP 404");
            case UNCERTAIN -> AttemptException.uncertain("HTTP 500");
        };
    }

    @Test
    void aCommandExpiresOnTimeBehindOneThatIsStuck() {
        grid.failure = AttemptException.uncertain("no answer");
        grid.run(turn -> {
            turn.effect(command(UNIT, "open"));
            turn.effect(command(UNIT, "close").within(Duration.ofSeconds(2)));
        });
        grid.runSeconds(2.5);

        assertThat(grid.statuses()).containsExactly(UNKNOWN, EXPIRED);
    }

    @ParameterizedTest
    @CsvSource({"TURNED_AWAY, REFUSED", "UNCERTAIN, UNKNOWN"})
    void aFailingCommandBacksOffIsSeenAndCanBeWithdrawn(AttemptException.Reach reach, Outcome.Status expected) {
        grid.failure = failure(reach);
        grid.run(turn -> {
            turn.effect(command(GATEWAY, "open"));
            turn.hop("host-5");
        });
        grid.runSeconds(120);
        AgentInfo info = grid.inspect();
        AgentInfo.PendingEffect stuck = info.effects().getFirst();
        assertThat(info.problem()).contains(stuck.id(), "HTTP");
        assertThat(stuck.lastError()).startsWith("HTTP");
        assertThat(stuck.attempts()).isEqualTo(grid.attempts.size()).isBetween(9, 12);

        grid.await(grid.client.withdraw(CREW, stuck.id()));
        grid.failure = null;
        grid.runSeconds(40);

        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(expected);
        assertThat(grid.host()).isEqualTo("host-5");
        assertThatThrownBy(() -> grid.await(grid.client.withdraw(CREW, stuck.id())))
                .hasMessageContaining(stuck.id());
    }

    @Test
    void withdrawingLeavesAnAttemptUnderWayItsTrueOutcome() {
        grid.answerNanos = World.SECOND;
        grid.run(turn -> cycle(turn, UNIT));
        grid.awaitAttempt();
        grid.inspect().effects().forEach(effect -> grid.await(grid.client.withdraw(CREW, effect.id())));
        grid.runSeconds(3);

        assertThat(grid.operated).containsExactly("open@host-1");
        assertThat(grid.statuses()).containsExactly(REFUSED, CONFIRMED);
    }

    @Test
    void aDeviceThatAsksForAPauseGetsIt() {
        grid.failure = AttemptException.turnedAway("HTTP 429").retryAfter(Duration.ofSeconds(60));
        grid.run(turn -> turn.effect(command(GATEWAY, "open")));
        grid.awaitAttempt();
        grid.failure = null;
        grid.runSeconds(59);
        assertThat(grid.attempts).hasSize(1);
        grid.runSeconds(2);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void anotherClusterWithTheSameHistoryGivesOtherIds() {
        Substations other = new Substations(2, 2);
        for (Substations each : List.of(grid, other)) {
            each.run(turn -> turn.effect(command(GATEWAY, "open")));
            each.runSeconds(1);
        }

        assertThat(other.attempts)
                .map(Connector.Command::id)
                .hasSize(1)
                .doesNotContain(grid.attempts.getFirst().id());
    }
}
