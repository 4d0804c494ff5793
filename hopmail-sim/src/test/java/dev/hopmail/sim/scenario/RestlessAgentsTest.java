package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent that keeps hopping still finishes work that takes longer than its stays. */
class RestlessAgentsTest {
    private final Rig rig = new Rig();

    private static void hopOn(Turn turn) {
        turn.hop(turn.host().equals("host-1") ? "host-3" : "host-1");
    }

    @Test
    void slowHandlersFinishThoughItHopsOnEachArrival() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> hopOn(turn));
        rig.on("slow", (turn, _) -> {
            Fiber.sleep(3 * World.SECOND);
            turn.setTimer("slower", Duration.ofMillis(500));
        });
        rig.on("timer slower", (_, _) -> Fiber.sleep(5 * World.SECOND));
        rig.await(rig.client.create("a", Rig.TYPE, "host-1", null));
        rig.send("a", "slow");

        assertThat(rig.awaitDiary("a", 2)).containsExactly("slow", "timer slower");
        assertThat(rig.inspect("a").location().incarnation()).isGreaterThan(50);
    }

    @Test
    void aHandlerThatNeverEndsPausesItAndItsHeldHopIsSeen() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> hopOn(turn));
        rig.on("endless", (_, _) -> Fiber.sleep(40 * World.SECOND));
        rig.await(rig.client.create("a", Rig.TYPE, "host-1", "endless"));
        rig.runSeconds(15);
        assertThat(rig.alerts()).containsExactly("hop-held a");
        rig.runSeconds(120);

        assertThat(rig.alerts()).containsExactly("paused a");
    }

    @Test
    void anOpenIsFollowedByItsCloseThoughItHopsTenTimesASecond() {
        rig.breakerDelay = 3 * World.SECOND;
        rig.on("arrival", (turn, _) -> turn.setTimer("go", Duration.ofMillis(100)));
        rig.on("timer go", (turn, _) -> hopOn(turn));
        rig.on("cycle", (turn, _) -> {
            turn.effect(Effect.of("breaker", "b", "open"));
            turn.effect(Effect.of("breaker", "b", "close"));
        });
        rig.await(rig.client.create("a", Rig.TYPE, "host-1", "cycle"));
        rig.runSeconds(10);

        assertThat(rig.breakerActions)
                .map(done -> done.payload().as(String.class))
                .containsExactly("open", "close");
        assertThat(rig.inspect("a").unfinishedEffects()).isZero();
    }

    @Test
    void aMessageThatIsPutOffUntilAfterAHopDoesNotDelayIt() {
        Substations grid = new Substations(1, 2);
        grid.on("arrival", turn -> {
            if (turn.host().equals("host-3")) {
                turn.hop("host-5");
            }
        });
        grid.run(turn -> turn.hop("host-3"));
        grid.run(turn -> turn.effect(Effect.of(Substations.UNIT, "breaker", "open")));
        grid.runSeconds(0.9);

        assertThat(grid.operated).containsExactly("open@host-5");
    }

    /** Each message asks for the next host of six, and they come all at once. Gives how many hops it made. */
    private long hopsToWorkOff(int messages) {
        for (int host = 1; host <= 6; host++) {
            String name = "host-" + host;
            rig.on(name, (turn, _) -> {
                Rig.forgetLastLine(turn);
                turn.hop(name);
            });
        }
        rig.create("a", "host-6");
        Runnable unblock = rig.block("a");
        IntStream.range(0, messages)
                .mapToObj(i -> rig.sender.send("a", "host-" + (1 + i % 6)))
                .toList()
                .forEach(rig::await);
        unblock.run();
        rig.runSeconds(3);

        assertThat(rig.handled("a")).isEqualTo(messages);
        assertThat(rig.hostOf("a")).isEqualTo("host-" + (1 + (messages - 1) % 6));
        return rig.inspect("a").location().incarnation() - 1;
    }

    @Test
    void aLongBacklogOfHopsIsWorkedOffAndNotCarriedFromHostToHost() {
        assertThat(hopsToWorkOff(3_001)).isLessThan(10);
    }

    @Test
    void aShortBacklogHoldsNoHop() {
        assertThat(hopsToWorkOff(5)).isEqualTo(5);
    }

    /** It brings them all to host-3. */
    private static void bring(Substations grid, List<Consumer<Turn>> backlog) {
        grid.cluster.hosts().forEach(host -> host.allowBlocking(true));
        grid.await(grid.client.pause(Substations.CREW));
        grid.run(turn -> turn.hop("host-3"));
        backlog.forEach(grid::run);
        grid.runSeconds(2);
        grid.await(grid.client.resume(Substations.CREW));
    }

    @Test
    void aBacklogDoesNotKeepACommandWaitingForItsHost() {
        Substations grid = new Substations(1, 2);
        List<Consumer<Turn>> backlog = new ArrayList<>();
        backlog.add(turn -> {
            turn.hop("host-5");
            turn.effect(
                    Effect.of(Substations.UNIT, "breaker", "open").at("host-5").within(Duration.ofSeconds(2)));
        });
        backlog.addAll(Collections.nCopies(200, _ -> Fiber.sleep(50 * World.MILLI)));
        bring(grid, backlog);
        grid.runSeconds(20);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.CONFIRMED);
        assertThat(grid.operated).containsExactly("open@host-5");
    }

    /** Had the last message ended a host that its agent had left, nobody would have been blamed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMessageBehindABacklogOfErrandsRunsOnlyWhereTheyEnd(boolean inOneTurn) {
        Substations grid = new Substations(1, 2);
        Effect open = Effect.of(Substations.UNIT, "breaker", "open");
        List<Consumer<Turn>> backlog = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            String host = "host-" + (1 + i % 6);
            expected.add("open@" + host);
            backlog.add(turn -> {
                turn.hop(host);
                if (inOneTurn) {
                    turn.effect(open.at(host));
                }
            });
            if (!inOneTurn) {
                backlog.add(turn -> turn.effect(open));
            }
        }
        backlog.add(turn -> turn.hop("host-1"));
        backlog.addAll(Collections.nCopies(130, _ -> {}));
        List<String> ranOn = new ArrayList<>();
        backlog.add(turn -> ranOn.add(turn.host()));
        bring(grid, backlog);
        grid.runSeconds(4);

        assertThat(grid.operated).isEqualTo(expected);
        assertThat(ranOn).containsExactly("host-6");
    }
}
