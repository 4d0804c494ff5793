package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.RARE;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that names no host acts at the host that its agent last asked for, or nowhere, and every hop ends. */
class CommandPlaceTest {
    private final Substations grid = new Substations(1, 2);

    private static Effect command(String device) {
        return Effect.of(UNIT, device, device);
    }

    /** Asks for a hop to host-5, which waits two seconds for the lamp. */
    private void leaveSlowly(Consumer<Turn> besides) {
        grid.answerNanos = 2 * World.SECOND;
        grid.run(turn -> {
            turn.effect(command("lamp"));
            turn.hop("host-5");
            besides.accept(turn);
        });
    }

    private void neverRest() {
        grid.on("arrival", turn -> turn.hop(turn.host().equals("host-1") ? "host-3" : "host-1"));
        grid.run(turn -> turn.hop("host-3"));
        grid.runSeconds(1);
    }

    @Test
    void aCommandInTheTurnThatHeadsHomeActsAtTheDestination() {
        leaveSlowly(_ -> {});
        grid.run(turn -> {
            turn.effect(command("breaker"));
            turn.hop("host-1");
        });
        grid.runSeconds(6);

        assertThat(grid.operated).containsExactly("lamp@host-1", "breaker@host-5");
        assertThat(grid.host()).isEqualTo("host-1");
    }

    @Test
    void aCommandInTheTurnThatHeadsHomeIsRefusedAfterAFailedHop() {
        grid.run(turn -> turn.hop("nowhere"));
        grid.run(turn -> {
            turn.effect(command("breaker"));
            turn.hop("host-1");
        });
        grid.runSeconds(2);

        assertThat(grid.attempts).isEmpty();
        assertThat(grid.statuses()).containsExactly(REFUSED);
    }

    /** The breaker's outcome at host-1 is unknown, and the agent has gone to host-3. */
    private void leaveUnknownOutcome(Consumer<Turn> besides) {
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(AttemptException.uncertain("no answer"));
        grid.run(turn -> {
            turn.effect(command("breaker"));
            besides.accept(turn);
            turn.hop("host-3");
        });
        grid.runSeconds(2);
    }

    private void goBackAndResolve() {
        grid.run(turn -> turn.hop("host-1"));
        grid.runSeconds(2);
        assertThat(grid.host()).isEqualTo("host-1");
        grid.await(grid.client.resolve(CREW, grid.attempts.getFirst().id(), true));
        grid.runSeconds(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commandsForAFailedHopAreRefusedThoughTheyWaitBehindAnUnknownOutcome(boolean withTheHop) {
        leaveUnknownOutcome(_ -> {});
        grid.cluster.administrator().drain(List.of("host-1"), true);
        grid.runSeconds(1);
        Consumer<Turn> commands = turn -> {
            turn.effect(Effect.of(UNIT, "breaker", "open").at("host-1"));
            turn.effect(Effect.of(UNIT, "breaker", "close").at("host-1"));
        };
        grid.run(turn -> {
            turn.hop("host-1");
            if (withTheHop) {
                commands.accept(turn);
            }
        });
        grid.runSeconds(5);
        if (!withTheHop) {
            grid.run(commands);
        }
        grid.cluster.administrator().drain(List.of("host-1"), false);
        grid.runSeconds(2);
        goBackAndResolve();

        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED, REFUSED, CONFIRMED);
    }

    @Test
    void aCommandThatIsLeftBehindAnUnknownOutcomeDoesNotActOnALaterVisit() {
        leaveUnknownOutcome(turn -> turn.effect(command("breaker")));
        goBackAndResolve();

        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, REFUSED, CONFIRMED);
    }

    @Test
    void aCommandForTheDestinationWaitsThereBehindAnUnknownOutcome() {
        leaveUnknownOutcome(_ -> {});
        grid.run(turn -> {
            turn.hop("host-1");
            turn.effect(command("breaker").at("host-1"));
        });
        grid.runSeconds(2);
        grid.await(grid.client.resolve(CREW, grid.attempts.getFirst().id(), true));
        grid.runSeconds(2);

        assertThat(grid.operated).containsExactly("breaker@host-1");
    }

    @Test
    void aHopThatIsTriedAgainCarriesOutNoPartOfTheFailedOnesCommands() {
        grid.cluster.administrator().drain(List.of("host-3"), true);
        grid.runSeconds(1);
        grid.run(turn -> {
            turn.hop("host-3");
            for (int i = 0; i < 2_000; i++) {
                turn.effect(command("breaker").at("host-3"));
            }
        });
        grid.world.runUntil(() -> !grid.outcomes.isEmpty(), 10 * World.SECOND);
        grid.cluster.administrator().drain(List.of("host-3"), false);
        grid.runSeconds(0.5);
        grid.run(turn -> turn.hop("host-3"));
        grid.runSeconds(5);

        assertThat(grid.host()).isEqualTo("host-3");
        assertThat(grid.operated).isEmpty();
    }

    /** Its hop to host-2 has failed, and a drain of host-1 could now take it nowhere else. */
    private static Substations afterAFailedHop() {
        Substations grid = new Substations(1, 2);
        grid.cluster.administrator().drain(List.of("host-2", "host-3", "host-4", "host-5", "host-6"), true);
        grid.runSeconds(1);
        grid.run(turn -> turn.hop("host-2"));
        grid.runSeconds(3);
        grid.cluster.administrator().drain(List.of("host-2"), false);
        grid.runSeconds(2);
        return grid;
    }

    @Test
    void aDrainToTheHostOfAFailedHopLetsOnlyCommandsThatNameItAct() {
        Substations drained = afterAFailedHop();
        drained.cluster.administrator().drain(List.of("host-1"), true);
        drained.runSeconds(3);
        drained.run(turn -> {
            turn.effect(Effect.of(UNIT, "breaker", "open"));
            turn.effect(Effect.of(UNIT, "breaker", "close").at(turn.host()));
        });
        drained.runSeconds(3);

        assertThat(drained.operated).containsExactly("close@host-2");
        assertThat(drained.statuses()).containsExactly(REFUSED, CONFIRMED);
    }

    @Test
    void aDrainDoesNotOvertakeTheRefusalOfACommandForItsDestination() {
        Substations drained = afterAFailedHop();
        drained.on("timer", turn -> {
            if (turn.host().equals("host-1")) {
                turn.effect(command("breaker").at("host-2"));
                turn.setTimer("work", Duration.ofMillis(1));
            }
        });
        drained.run(turn -> turn.setTimer("work", Duration.ZERO));
        drained.cluster.administrator().drain(List.of("host-1"), true);
        drained.runSeconds(3);

        assertThat(drained.host()).isEqualTo("host-2");
        assertThat(drained.statuses()).containsOnly(REFUSED);
    }

    @Test
    void aSecondHopDoesNotOvertakeTheRefusalOfACommandForTheFirst() {
        Substations failed = afterAFailedHop();
        failed.on("timer", turn -> turn.hop("host-2"));
        failed.run(turn -> {
            turn.effect(command("breaker"));
            turn.setTimer("again", Duration.ZERO);
        });
        failed.runSeconds(3);

        assertThat(failed.host()).isEqualTo("host-2");
        assertThat(failed.statuses()).containsExactly(REFUSED);
    }

    @Test
    void aTimerThatIsSetWithTheHopCommandsTheDestination() {
        grid.on("timer", turn -> turn.effect(command("breaker")));
        leaveSlowly(turn -> turn.setTimer("work", Duration.ZERO));
        grid.runSeconds(6);

        assertThat(grid.operated).containsExactly("lamp@host-1", "breaker@host-5");
    }

    @Test
    void anOutcomeBehindAHopCommandsTheDestination() {
        grid.on("meter", turn -> turn.effect(command("breaker")));
        grid.on("horn", turn -> turn.effect(command("switch")));
        leaveSlowly(turn -> {
            turn.read(DeviceRead.of(UNIT, "meter"));
            turn.effect(command("horn").at("nowhere"));
        });
        grid.runSeconds(6);

        assertThat(grid.operated).containsExactlyInAnyOrder("lamp@host-1", "breaker@host-5", "switch@host-5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"host-1", "host-3"})
    void aMoveIsRefusedWhileTheAgentsOwnHopWaits(String host) {
        leaveSlowly(_ -> {});
        grid.run(turn -> turn.effect(command("breaker")));
        grid.runSeconds(1);
        var move = grid.client.move(CREW, host);
        grid.runSeconds(6);

        assertThat(grid.operated).containsExactly("lamp@host-1", "breaker@host-5");
        assertThatThrownBy(() -> grid.await(move)).hasMessageContaining("host-5");
    }

    @Test
    void aMoveThatWouldFailLeavesTheAgentsOwnHopAlone() {
        leaveSlowly(_ -> {});
        grid.run(turn -> turn.effect(command("breaker")));
        grid.runSeconds(0.5);
        var _ = grid.client.move(CREW, "host-3");
        grid.runSeconds(0.5);
        grid.cluster.administrator().drain(List.of("host-3"), true);
        grid.runSeconds(6);

        assertThat(grid.operated).containsExactly("lamp@host-1", "breaker@host-5");
    }

    @Test
    void eachOfSeveralErrandsIsCarriedOut() {
        for (String host : List.of("host-2", "host-3", "host-5", "host-1")) {
            grid.run(turn -> {
                turn.hop(host);
                turn.effect(command("breaker").at(host));
            });
        }
        grid.runSeconds(3);

        assertThat(grid.operated)
                .containsExactly("breaker@host-2", "breaker@host-3", "breaker@host-5", "breaker@host-1");
    }

    /** A timer's turn is put off behind a hop to host-5, and then mail comes while the agent stands still. */
    private void putOffTimer(Consumer<Turn> onTimer) {
        grid.on("timer", onTimer);
        leaveSlowly(turn -> {
            turn.effect(command("fan").at("host-5"));
            turn.setTimer("work", Duration.ofMillis(300));
        });
        grid.runSeconds(1);
    }

    @Test
    void aTimerThatWasPutOffLetsNoLaterTurnCancelItsOwnCommand() {
        putOffTimer(turn -> turn.effect(command("horn")));
        grid.run(turn -> turn.hop("host-3"));
        grid.run(turn -> {
            turn.effect(command("breaker"));
            turn.hop("host-1");
        });
        grid.runSeconds(12);

        assertThat(grid.operated)
                .containsExactlyInAnyOrder("lamp@host-1", "fan@host-5", "horn@host-5", "breaker@host-3");
    }

    @Test
    void aTimerThatWasPutOffCancelsNoLaterErrand() {
        putOffTimer(turn -> turn.hop("host-1"));
        grid.run(turn -> {
            turn.hop("host-3");
            turn.effect(command("breaker").at("host-3"));
        });
        grid.runSeconds(12);

        assertThat(grid.operated).containsExactly("lamp@host-1", "fan@host-5", "breaker@host-3");
    }

    @Test
    void aTimerThatWasPutOffIsNotStarvedByErrands() {
        putOffTimer(turn -> turn.effect(command("horn")));
        for (String host : List.of("host-2", "host-3", "host-1")) {
            grid.run(turn -> {
                turn.hop(host);
                turn.effect(command("breaker").at(host));
            });
        }
        grid.runSeconds(15);

        assertThat(grid.operated).hasSize(6).contains("horn@host-5");
    }

    @Test
    void aHopWaitsForASharedGatewaysAnswer() {
        grid.shared = true;
        grid.nextAttempt = _ -> {
            var refusal = new CompletableFuture<Connector.Result>();
            grid.world.after(World.SECOND, () -> refusal.complete(new Connector.Result(false, "locked")));
            grid.nextAttempt = _ -> refusal;
            return refusal;
        };
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "close")));
        grid.awaitAttempt();
        grid.run(turn -> turn.hop("host-5"));
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(REFUSED);
        assertThat(grid.host()).isEqualTo("host-5");
    }

    @Test
    void onlyTheDestinationNeedsTheConnector() {
        leaveSlowly(_ -> {});
        grid.run(turn -> turn.effect(Effect.of(RARE, "breaker", "breaker")));
        grid.runSeconds(6);

        assertThat(grid.operated).containsExactly("lamp@host-1", "breaker@host-5");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void anAgentThatPollsTwoMetersStillLeaves(boolean moved, boolean named) {
        String host = "host-5";
        pollTwoMeters(named);
        if (moved) {
            var _ = grid.client.move(CREW, host);
        } else {
            grid.run(turn -> turn.hop(host));
        }
        grid.runSeconds(3);

        assertThat(grid.host()).isEqualTo(host);
        assertThat(grid.readings).allMatch(DeviceReading::answered);
        assertThat(List.copyOf(grid.readings).getLast().as(String.class)).endsWith(host);
    }

    @Test
    void anAgentThatPollsTwoMetersStillArrivesAtItsOwnHost() {
        pollTwoMeters(false);
        grid.run(turn -> turn.hop("host-1"));
        grid.runSeconds(3);

        assertThat(grid.inspect().location().incarnation()).isEqualTo(2);
    }

    private void pollTwoMeters(boolean named) {
        grid.readNanos = 300 * World.MILLI;
        for (String meter : List.of("volts", "amps")) {
            DeviceRead read = DeviceRead.of(UNIT, meter);
            Consumer<Turn> poll = turn -> turn.read(named ? read.at(turn.host()) : read);
            grid.on(meter, poll);
            grid.run(poll);
            grid.runSeconds(0.15);
        }
    }

    @Test
    void aReadDoesNotWaitForRoomThatOnlyItsHopCouldMake() {
        grid.answerNanos = 20 * World.SECOND;
        grid.run(turn -> {
            turn.effect(command("lamp"));
            turn.read(DeviceRead.of(UNIT, "lamp").within(Duration.ofHours(1)));
            turn.hop("host-5");
        });
        grid.run(turn -> turn.effect(command("breaker")));
        for (int i = 0; i < Limits.MAILBOX_MESSAGES; i++) {
            grid.run(_ -> {});
        }
        grid.runSeconds(25);

        assertThat(grid.operated).containsExactly("lamp@host-1", "breaker@host-5");
    }

    @Test
    void anAgentThatNeverRestsCarriesOutItsCommands() {
        neverRest();
        grid.on("timer", turn -> turn.effect(command("timed")));
        grid.run(turn -> {
            turn.effect(command("implied"));
            turn.setTimer("work", Duration.ZERO);
        });
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "named", "named").at(turn.host())));
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(CONFIRMED, CONFIRMED, CONFIRMED);
    }

    @Test
    void aHandlerThatLookedAtTheHostThatItIsLeavingCommandsNoOther() {
        neverRest();
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "meant for " + turn.host())));
        grid.runSeconds(5);

        assertThat(grid.attempts).isEmpty();
        assertThat(grid.outcomes)
                .singleElement()
                .matches(outcome -> outcome.detail().contains("at(turn.host())"));
    }
}
