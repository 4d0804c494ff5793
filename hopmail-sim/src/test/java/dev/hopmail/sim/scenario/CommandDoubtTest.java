package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.client.HopmailException;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command is called refused or not acted only when no attempt at it can still act. */
class CommandDoubtTest {
    private Substations grid = new Substations(1, 2);

    private void command(String connector, String text) {
        grid.run(turn -> turn.effect(Effect.of(connector, "breaker-7", text)));
    }

    private SimProcess process() {
        return Objects.requireNonNull(grid.cluster.host("host-1").machine().process());
    }

    /** The next attempt has passed every check when its host stops, and is written when it wakes. */
    private void freezeBeforeWrite(int seconds, CompletableFuture<Connector.Result> answer) {
        grid.nextAttempt = _ -> {
            process().pause(seconds * World.SECOND);
            process().background(0, () -> grid.operated.add("late"));
            return answer;
        };
    }

    private void resolveNotActed() {
        grid.await(
                grid.client.resolveWithPathClear(CREW, grid.attempts.getFirst().id(), false));
        grid.runSeconds(1);
    }

    private List<DepotStatus.Alert> alerts() {
        return grid.cluster.founding().depots().stream()
                .flatMap(depot -> grid.cluster.leader(depot).stream())
                .flatMap(leader -> Stream.ofNullable(leader.depotStatus()))
                .flatMap(status -> status.alerts().stream())
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"unit, 1", "unit, 2", "gateway, 1", "gateway, 2"})
    void notActedIsRefusedUntilTheHostHasEndedItsAttempt(String connector, int districtSize) {
        grid = new Substations(1, districtSize);
        CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
        freezeBeforeWrite(100, answer);
        command(connector, "open");
        grid.runSeconds(90);
        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        assertThatThrownBy(this::resolveNotActed).hasMessageContainingAll("host-1", "--host-is-off");

        grid.runSeconds(20);
        assertThatThrownBy(this::resolveNotActed).hasMessageContaining("host-1");

        answer.completeExceptionally(AttemptException.uncertain("no answer"));
        grid.runSeconds(3);
        resolveNotActed();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED);
    }

    @Test
    void notActedIsRefusedOnceTheHostHasHeardThatItActed() {
        CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
        freezeBeforeWrite(20, answer);
        command(UNIT, "open");
        grid.runSeconds(25);
        answer.complete(new Connector.Result(true, ""));
        grid.runSeconds(3);

        assertThatThrownBy(this::resolveNotActed).hasMessageContaining("confirmed it to host-1");
        grid.await(grid.client.resolve(CREW, grid.attempts.getFirst().id(), true));
    }

    private void loseHostDuringAttempt() {
        grid.nextAttempt = _ -> new CompletableFuture<>();
        command(UNIT, "open");
        grid.awaitAttempt();
        grid.kill("host-1");
        grid.runSeconds(10);
        assertThatThrownBy(this::resolveNotActed).hasMessageContaining("host-1");
    }

    @Test
    void aHostThatHasRestartedHoldsNoAttempt() {
        loseHostDuringAttempt();
        grid.restart("host-1");
        grid.runSeconds(3);

        resolveNotActed();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED);
    }

    private boolean resolvesNotActed() {
        return catchThrowableOfType(HopmailException.class, this::resolveNotActed) == null;
    }

    @Test
    void aSecondProcessDoesNotAnswerForAFrozenHost() {
        SimProcess frozen =
                Objects.requireNonNull(grid.cluster.host("host-1").machine().process());
        grid.nextAttempt = _ -> {
            frozen.pause(60 * World.SECOND);
            frozen.background(0, () -> grid.operated.add("open, by the frozen process"));
            return new CompletableFuture<>();
        };
        command(UNIT, "open");
        grid.runSeconds(20);
        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        assertThat(resolvesNotActed()).isFalse();

        grid.cluster.host("host-1").duplicate();
        grid.runSeconds(10);
        assertThat(grid.operated).isEmpty();
        if (resolvesNotActed()) {
            command(UNIT, "open");
        }
        grid.runSeconds(40);

        assertThat(grid.operated).hasSizeLessThan(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {UNIT, GATEWAY})
    void aSecondProcessThatTakesOverAtOnceRulesNothingOut(String connector) {
        grid.cluster.host("host-1").duplicate();
        grid.runSeconds(2);
        freezeBeforeWrite(60, new CompletableFuture<>());
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.of(connector, "breaker-7", "open").within(Duration.ofSeconds(10))));
        grid.runSeconds(20);

        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        assertThat(resolvesNotActed()).isFalse();
    }

    @Test
    void theFirstProcessAnswersOnceTheSecondHasGone() {
        CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
        freezeBeforeWrite(20, answer);
        command(UNIT, "open");
        grid.runSeconds(5);
        SimHost second = grid.cluster.host("host-1").duplicate();
        grid.runSeconds(20);
        answer.complete(new Connector.Result(true, ""));
        second.machine().kill();
        grid.runSeconds(5);

        assertThatThrownBy(this::resolveNotActed).hasMessageContaining("confirmed it to host-1");
    }

    @Test
    void anOperatorMaySayThatTheHostIsOff() {
        loseHostDuringAttempt();
        assertThat(alerts()).anyMatch(alert -> alert.detail().contains("host-1 may still send it"));

        grid.await(
                grid.client.resolveWithPathClear(CREW, grid.attempts.getFirst().id(), true));
        grid.runSeconds(1);
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED);
    }

    @Test
    void aHostThatWakesStartsNoAttemptThatWaitedInItsSocket() {
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(AttemptException.turnedAway("busy"));
        command(GATEWAY, "open");
        grid.awaitAttempt();
        grid.runSeconds(0.1);
        process().pause(20 * World.SECOND);
        grid.runSeconds(25);

        assertThat(grid.operated).isEmpty();
        resolveNotActed();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefusalIsFinalOnlyIfNoEarlierAttemptMayAct(boolean timedOut) {
        grid.nextAttempt = _ -> {
            grid.nextAttempt = _ -> CompletableFuture.completedFuture(new Connector.Result(false, "locked out"));
            return CompletableFuture.failedFuture(
                    timedOut ? AttemptException.uncertain("no answer") : AttemptException.turnedAway("busy"));
        };
        command(GATEWAY, "open");
        grid.runSeconds(2);

        assertThat(grid.statuses()).containsExactly(timedOut ? UNKNOWN : REFUSED);
        assertThat(grid.outcomes).allMatch(outcome -> outcome.detail().contains("locked out"));
    }

    @Test
    void aCommandWaitsForAnUnknownOneAfterItsConnectorIsDeclaredShared() {
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(AttemptException.uncertain("no answer"));
        command(UNIT, "open");
        grid.runSeconds(1);
        grid.shared = true;
        command(UNIT, "close");
        grid.runSeconds(3);
        assertThat(grid.operated).isEmpty();

        resolveNotActed();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED, CONFIRMED);
    }

    @Test
    void eachOutageOfItsHostGetsItsOwnWait() {
        grid.kill("host-1");
        grid.runSeconds(3);
        command(UNIT, "first");
        grid.runSeconds(8);
        command(UNIT, "second");
        grid.runSeconds(1);
        grid.restart("host-1");
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(REFUSED, CONFIRMED);
    }

    @Test
    void aReadThatIsNeverAnsweredExpiresAndLetsItsAgentHop() {
        grid.readNanos = 3_600 * World.SECOND;
        grid.run(turn -> {
            turn.read(DeviceRead.of(UNIT, "volts"));
            turn.hop("host-5");
        });
        grid.runSeconds(17);

        assertThat(grid.readings).map(DeviceReading::status).containsExactly(DeviceReading.Status.EXPIRED);
        assertThat(grid.host()).isEqualTo("host-5");
    }

    @ParameterizedTest
    @ValueSource(strings = {UNIT, GATEWAY})
    void aCommandThatIsNeverAnsweredRaisesAnAlertAndKeepsItsTrueOutcome(String connector) {
        grid.answerNanos = 70 * World.SECOND;
        command(connector, "open");
        grid.runSeconds(63);
        assertThat(alerts()).map(DepotStatus.Alert::kind).containsExactly("failing-effect");

        grid.runSeconds(10);
        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(alerts()).isEmpty();
    }

    @Test
    void aFailureThatCannotDescribeItselfEndsOnlyItsAttempt() {
        grid.failure = new IllegalStateException() {
            @Override
            public String getMessage() {
                throw new NullPointerException("a bug");
            }
        };
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "close")));
        grid.runSeconds(2);

        assertThat(grid.outcomes)
                .singleElement()
                .matches(outcome -> outcome.detail().contains("when asked for its message"));
    }
}
