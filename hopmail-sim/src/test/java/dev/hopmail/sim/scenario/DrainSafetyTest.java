package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host is safe to switch off only when its commands have ended, and then starts no more, whoever leads its depot. */
class DrainSafetyTest {
    private final Substations grid = new Substations(1, 2);
    private final int depot = grid.inspect().location().depot();

    private void drain(boolean draining) {
        grid.cluster.administrator().drain(List.of("host-1"), draining);
    }

    private void killLeader() {
        grid.cluster.leadingServer(depot).orElseThrow().machine().kill();
    }

    private boolean calledSafe() {
        return grid
                .cluster
                .leader(depot)
                .flatMap((SimServer.Running leader) -> Optional.ofNullable(leader.depotStatus()))
                .stream()
                .flatMap(status -> status.hosts().stream())
                .anyMatch(host -> host.name().equals("host-1") && host.agents() == 0);
    }

    private void startTwoSlowCommands() {
        grid.answerNanos = 6 * World.SECOND;
        grid.run(turn -> {
            turn.effect(Effect.of(UNIT, "breaker", "open"));
            turn.effect(Effect.of(UNIT, "breaker", "close"));
        });
        grid.awaitAttempt();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderLetsTheCommandsFinishFirst(boolean stays) {
        if (stays) {
            grid.run(Turn::stay);
        }
        startTwoSlowCommands();
        drain(true);
        grid.runSeconds(1);
        // So that a staying agent has no copy for the new leader to keep.
        grid.await(grid.client.pause(CREW));
        killLeader();
        grid.runSeconds(3);
        grid.await(grid.client.resume(CREW));
        grid.world.runUntil(this::calledSafe, 20 * World.SECOND);

        assertThat(grid.operated).containsExactly("open@host-1", "close@host-1");
        assertThat(grid.inspect().unfinishedEffects()).isZero();
        drain(false);
        grid.runSeconds(2);
        assertThat(grid.statuses()).containsExactly(CONFIRMED, CONFIRMED);
    }

    private boolean mayStillSend() {
        return grid.cluster.founding().depots().stream()
                .flatMap(id -> grid.cluster.leader(id).orElseThrow().depotStatus().heldCommands().stream())
                .anyMatch(command -> command.host().equals("host-1"));
    }

    @Test
    void someDepotNamesAFrozenHostUntilItHasAnsweredForItsCommand() {
        // So that the agent is taken to another district.
        grid.kill("host-2");
        startTwoSlowCommands();
        grid.cluster.host("host-1").machine().process().pause(20 * World.SECOND);
        drain(true);

        for (int i = 0; i < 1_900; i++) {
            grid.runSeconds(0.01);
            assertThat(mayStillSend()).isTrue();
        }
        assertThat(grid.inspect().location().depot()).isNotEqualTo(depot);
        grid.runSeconds(10);

        assertThat(mayStillSend()).isFalse();
    }

    @Test
    void aNewLeaderReleasesNothingOfAParkedAgent() {
        grid.failure = AttemptException.turnedAway("HTTP 429");
        grid.run(turn -> {
            turn.stay();
            turn.effect(Effect.of(GATEWAY, "breaker", "open"));
        });
        grid.awaitAttempt();
        // More than a new leader parks at once, and all ahead of it.
        for (int i = 0; i < 100; i++) {
            grid.await(grid.client.create("keeper-" + i, "Crew", "host-1", grid.script(turn -> {
                turn.stay();
                turn.effect(Effect.of(GATEWAY, "breaker", "open"));
            })));
        }
        grid.runSeconds(1);
        drain(true);
        grid.world.runUntil(this::calledSafe, 10 * World.SECOND);
        grid.failure = null;
        grid.runSeconds(10);
        killLeader();
        grid.runSeconds(10);
        assertThat(grid.operated).isEmpty();
        assertThat(calledSafe()).isTrue();

        drain(false);
        grid.runSeconds(5);
        assertThat(grid.operated).hasSize(101);
    }

    @Test
    void anAgentThatGoesBackToBeParkedStartsNothingThere() {
        drain(true);
        grid.world.runUntil(this::calledSafe, 10 * World.SECOND);
        grid.runSeconds(1);
        grid.run(turn -> {
            turn.stay();
            turn.effect(Effect.of(UNIT, "breaker", "open"));
        });
        grid.runSeconds(5);

        assertThat(grid.host()).isEqualTo("host-1");
        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void aStoppingHostKnowsOfAnAgentThatHasNoCopy() {
        startTwoSlowCommands();
        grid.await(grid.client.pause(CREW));
        grid.runSeconds(1);
        drain(true);
        grid.world.runUntil(() -> !grid.cluster.host("host-1").occupied(), 20 * World.SECOND);

        assertThat(grid.operated).containsExactly("open@host-1", "close@host-1");
        assertThat(grid.inspect().unfinishedEffects()).isZero();
    }

    @Test
    void aDrainFinishesTheCommandsOfAnAgentThatArrivedPaused() {
        grid.answerNanos = 6 * World.SECOND;
        Runnable arrive = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.Load);
        grid.run(turn -> {
            turn.effect(Effect.of(UNIT, "breaker-7", "open").at("host-5"));
            turn.effect(Effect.of(UNIT, "breaker-7", "close").at("host-5"));
            turn.hop("host-5");
        });
        grid.awaitAttempt();
        grid.await(grid.client.pause(CREW));
        arrive.run();
        grid.runSeconds(1);
        assertThat(grid.operated).containsExactly("open@host-5");

        grid.cluster.administrator().drain(List.of("host-5"), true);
        grid.runSeconds(30);
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(10);

        assertThat(grid.statuses()).as("%s", grid.outcomes).containsExactly(CONFIRMED, CONFIRMED);
    }

    @Test
    void aCommandThatIsCalledOffInAnElectionDoesNotCountAsFailing() {
        CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
        grid.nextAttempt = _ -> answer;
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker", "open")));
        grid.awaitAttempt();
        drain(true);
        grid.runSeconds(1);
        killLeader();
        grid.world.runUntil(grid.attempts.getFirst()::late, World.SECOND);
        answer.completeExceptionally(AttemptException.notSent("too late"));
        grid.runSeconds(15);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @ParameterizedTest
    @CsvSource({"hop, true", "drain, true", "drain, false"})
    void overlappingRetriesDoNotHoldAnAgent(String how, boolean shared) {
        grid.shared = shared;
        grid.nextAttempt = this::timeOut;
        for (int i = 0; i < 100; i++) {
            String device = "meter-" + i;
            grid.run(turn -> turn.effect(Effect.of(GATEWAY, device, "reset")));
            grid.runSeconds(0.25);
        }
        if (how.equals("hop")) {
            grid.run(turn -> turn.hop("host-5"));
        } else {
            drain(true);
        }
        grid.runSeconds(15);

        assertThat(grid.host()).isNotEqualTo("host-1");
    }

    /** Its commands were never sent, so they are retried until their deadlines, and the agent keeps recording more. */
    @ParameterizedTest
    @CsvSource({"0, false", "5, false", "0, true", "5, true"})
    void devicesThatAreSwitchedOffDoNotHoldADrain(int connectSeconds, boolean hopWaits) {
        grid.nextAttempt = _ -> findNoConnection(connectSeconds);
        AtomicInteger meters = new AtomicInteger();
        Consumer<Turn> poll = turn -> {
            turn.effect(Effect.of(Substations.UNIT, "meter-" + meters.incrementAndGet(), "reset"));
            turn.setTimer("poll", Duration.ofMillis(700));
        };
        grid.on("timer", poll);
        grid.run(poll);
        grid.runSeconds(10);
        if (hopWaits) {
            grid.run(turn -> turn.hop("host-5"));
            grid.runSeconds(3);
            assertThat(grid.host()).isEqualTo("host-1");
        }
        drain(true);
        grid.runSeconds(15);

        assertThat(grid.host()).isNotEqualTo("host-1");
        assertThat(grid.statuses()).doesNotContain(Outcome.Status.UNKNOWN);
    }

    private CompletableFuture<Connector.Result> findNoConnection(int seconds) {
        grid.nextAttempt = _ -> findNoConnection(seconds);
        CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
        grid.world.after(
                seconds * World.SECOND, () -> answer.completeExceptionally(AttemptException.notSent("no connection")));
        return answer;
    }

    @Test
    void anotherDevicesRetryDoesNotCostACommandItsDeadline() {
        grid.shared = true;
        grid.nextAttempt = this::timeOut;
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "silent", "reset")));
        grid.runSeconds(5.5);
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(AttemptException.uncertain("busy"));
        grid.run(turn -> {
            turn.effect(Effect.of(GATEWAY, "breaker", "open").within(Duration.ofSeconds(3)));
            turn.hop("host-5");
        });
        grid.runSeconds(4);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    /** In the second, deadlines fall due all through the wait. */
    @ParameterizedTest
    @CsvSource({"40, 20", "26, 30"})
    void retriesThatBecomeUrgentInTurnDoNotHoldAnAgent(int firstDeadline, int mostSeconds) {
        grid.shared = true;
        grid.nextAttempt = this::timeOut;
        for (int i = 0; i < 100; i++) {
            String device = "meter-" + i;
            int seconds = firstDeadline + 2 * i;
            grid.run(turn -> turn.effect(Effect.of(GATEWAY, device, "reset").within(Duration.ofSeconds(seconds))));
            grid.runSeconds(0.25);
        }
        grid.run(turn -> turn.hop("host-5"));
        grid.runSeconds(mostSeconds);

        assertThat(grid.host()).isEqualTo("host-5");
    }

    @Test
    void anUrgentCommandHasOneRetryHoweverLongTheLull() {
        grid.shared = true;
        grid.nextAttempt = this::timeOut;
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "silent", "reset")));
        grid.runSeconds(0.1);
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.runSeconds(6);
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(
                AttemptException.uncertain("busy").retryAfter(Duration.ofSeconds(11)));
        grid.run(turn -> {
            turn.effect(Effect.of(GATEWAY, "pump", "open").within(Duration.ofSeconds(13)));
            turn.hop("host-5");
        });
        grid.runSeconds(14);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void manyRetriesThatFailQuicklyDoNotHoldAnAgent() {
        grid.shared = true;
        grid.nextAttempt = this::failSoon;
        for (int i = 0; i < 450; i++) {
            String device = "meter-" + i;
            grid.run(turn -> turn.effect(Effect.of(GATEWAY, device, "reset").within(Duration.ofSeconds(60))));
            grid.runSeconds(0.1);
        }
        grid.run(turn -> turn.hop("host-5"));
        grid.runSeconds(20);

        assertThat(grid.host()).isEqualTo("host-5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hop", "drain"})
    void firstRetriesThatBecomeUrgentInTurnDoNotHoldAnAgent(String how) {
        grid.shared = true;
        grid.nextAttempt = this::timeOut;
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "silent", "reset")));
        grid.runSeconds(2);
        grid.run(turn -> {
            for (int i = 0; i < 40; i++) {
                turn.effect(Effect.of(GATEWAY, "meter-" + i, "reset").within(Duration.ofSeconds(34 + 4 * i)));
            }
            if (how.equals("hop")) {
                turn.hop("host-5");
            }
        });
        if (how.equals("drain")) {
            drain(true);
        }
        grid.runSeconds(27);

        assertThat(grid.host()).isNotEqualTo("host-1");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 12})
    void aPromptDeviceIsRetriedAgainWhileSilentOnesKeepALullGoing(int secondWait) {
        grid.shared = true;
        answerAsPump(new ArrayDeque<>(List.of(1, secondWait)), 0);
        for (int i = 0; i < 4; i++) {
            String device = "silent-" + i;
            grid.run(turn -> turn.effect(Effect.of(GATEWAY, device, "reset").within(Duration.ofSeconds(29))));
            grid.runSeconds(1.3);
        }
        grid.run(turn -> {
            turn.effect(Effect.of(GATEWAY, "pump", "open")
                    .within(Duration.ofSeconds(secondWait + 1).plusMillis(500)));
            turn.hop("host-5");
        });
        grid.runSeconds(20);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
        assertThat(grid.host()).isEqualTo("host-5");
    }

    @Test
    void soIsOneWhoseFailuresTakeOverASecond() {
        grid.shared = true;
        Queue<Integer> waits = new ArrayDeque<>(List.of(1, 9));
        answerAsPump(waits, 1_500 * World.MILLI);
        for (int i = 0; i < 4; i++) {
            String device = "silent-" + i;
            grid.run(turn -> turn.effect(Effect.of(GATEWAY, device, "reset").within(Duration.ofSeconds(29))));
            grid.runSeconds(1.3);
        }
        grid.run(turn -> {
            turn.effect(Effect.of(GATEWAY, "pump", "open")
                    .within(Duration.ofSeconds(13).plusMillis(500)));
            turn.hop("host-5");
        });
        grid.runSeconds(25);

        assertThat(waits).isEmpty();
        assertThat(grid.statuses()).contains(CONFIRMED);
    }

    /** Each meter asks for its retry a second before its deadline, while that of the one before is under way. */
    @ParameterizedTest
    @ValueSource(strings = {"hop", "drain"})
    void noRetryIsWithheldPastItsDeadlineHoweverLongTheAgentHasWaited(String how) {
        grid.shared = true;
        answerEachMetersRetryAfterThreeSeconds(new HashSet<>());
        grid.run(turn -> {
            for (int i = 0; i < 20; i++) {
                turn.effect(Effect.of(GATEWAY, "meter-" + i, 5 + 2 * i).within(Duration.ofMillis(6_000 + 2_000 * i)));
            }
        });
        grid.runSeconds(5.5);
        if (how.equals("hop")) {
            grid.run(turn -> turn.hop("host-5"));
        } else {
            drain(true);
        }
        grid.runSeconds(50);

        assertThat(grid.statuses()).hasSize(20).containsOnly(CONFIRMED);
        assertThat(grid.host()).isNotEqualTo("host-1");
    }

    @Test
    void aRetryThatItsDeviceGaveNoTimeForIsStillMadeBeforeItsDeadline() {
        grid.shared = true;
        grid.nextAttempt = this::timeOut;
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "silent", "reset")));
        grid.runSeconds(0.1);
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.runSeconds(6);
        grid.nextAttempt = _ -> CompletableFuture.failedFuture(AttemptException.uncertain("busy"));
        grid.run(turn -> {
            turn.effect(Effect.of(GATEWAY, "pump", "open").within(Duration.ofSeconds(40)));
            turn.hop("host-5");
        });
        grid.runSeconds(41);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    /** The first attempt fails at once, and asks for as many seconds as its command says. */
    private void answerEachMetersRetryAfterThreeSeconds(Set<String> tried) {
        grid.nextAttempt = command -> {
            answerEachMetersRetryAfterThreeSeconds(tried);
            if (tried.add(command.id())) {
                Duration wait = Duration.ofSeconds(command.payload().as(Integer.class));
                return CompletableFuture.failedFuture(
                        AttemptException.uncertain("busy").retryAfter(wait));
            }
            return failAfter(3 * World.SECOND, command).exceptionally(_ -> new Connector.Result(true, ""));
        };
    }

    /** The pump asks for each of these waits, in seconds, and is then well. Other devices are silent. */
    private void answerAsPump(Queue<Integer> waits, long failureNanos) {
        grid.nextAttempt = command -> {
            answerAsPump(waits, failureNanos);
            if (!command.device().equals("pump")) {
                return failAfter(5 * World.SECOND, command);
            }
            if (waits.isEmpty()) {
                return CompletableFuture.completedFuture(new Connector.Result(true, ""));
            }
            AttemptException busy = AttemptException.uncertain("busy").retryAfter(Duration.ofSeconds(waits.remove()));
            return failureNanos == 0
                    ? CompletableFuture.failedFuture(busy)
                    : failAfter(failureNanos, command).exceptionallyCompose(_ -> CompletableFuture.failedFuture(busy));
        };
    }

    private CompletableFuture<Connector.Result> failSoon(Connector.Command command) {
        grid.nextAttempt = this::failSoon;
        return failAfter(700 * World.MILLI, command);
    }

    private CompletableFuture<Connector.Result> timeOut(Connector.Command command) {
        grid.nextAttempt = this::timeOut;
        return failAfter(5 * World.SECOND, command);
    }

    private CompletableFuture<Connector.Result> failAfter(long nanos, Connector.Command command) {
        CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
        grid.world.after(nanos, () -> answer.completeExceptionally(AttemptException.uncertain(command.id())));
        return answer;
    }
}
