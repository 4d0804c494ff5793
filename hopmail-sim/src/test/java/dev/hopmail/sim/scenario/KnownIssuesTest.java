package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.client.HopmailException;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Open bugs of devices and their commands. */
class KnownIssuesTest {
    private final Substations grid = new Substations(1, 2);

    private void command(String text) {
        grid.run(turn -> turn.effect(Effect.of(UNIT, "breaker-7", text)));
    }

    /** As an operator who has seen that the breaker did not move. False if that is refused. */
    private boolean resolveNotActed() {
        var resolved = grid.client.resolve(CREW, grid.attempts.getFirst().id(), false);
        return catchThrowableOfType(HopmailException.class, () -> grid.await(resolved)) == null;
    }

    @KnownIssue
    void aSecondProcessDoesNotAnswerForAFrozenHost() {
        SimProcess frozen =
                Objects.requireNonNull(grid.cluster.host("host-1").machine().process());
        grid.nextAttempt = _ -> {
            frozen.pause(60 * World.SECOND);
            frozen.background(0, () -> grid.operated.add("open, by the frozen process"));
            return new CompletableFuture<>();
        };
        command("open");
        grid.runSeconds(20);
        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        assertThat(resolveNotActed()).isFalse();

        grid.cluster.host("host-1").duplicate();
        grid.runSeconds(10);
        assertThat(grid.operated).isEmpty();
        if (resolveNotActed()) {
            command("open");
        }
        grid.runSeconds(40);

        rightBehaviour(() -> assertThat(grid.operated).hasSizeLessThan(2));
    }

    private void claimBreaker(String host) {
        grid.profiles.put(host, new HostProfile(List.of(), List.of("breaker-7")));
        grid.kill(host);
        grid.restart(host);
        grid.runSeconds(15);
    }

    /** The host that an agent is given for the breaker, or why it is given none. */
    private String lookUpBreaker() {
        List<String> answers = new ArrayList<>();
        grid.run(turn -> {
            try {
                answers.add(turn.hostOf("breaker-7").orElse("none"));
            } catch (IllegalStateException contested) {
                answers.add(contested.toString());
            }
        });
        grid.runSeconds(3);
        return answers.getLast();
    }

    @KnownIssue
    void aHostsClaimToAnothersDeviceDoesNotHideItFromAgents() {
        claimBreaker("host-3");
        assertThat(lookUpBreaker()).isEqualTo("host-3");

        claimBreaker("host-5");
        String found = lookUpBreaker();

        rightBehaviour(() -> assertThat(found).isEqualTo("host-3"));
    }

    @KnownIssue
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

        rightBehaviour(() -> assertThat(grid.statuses()).as("%s", grid.outcomes).containsExactly(CONFIRMED, CONFIRMED));
    }

    @KnownIssue
    void aWrongClockOnMostServersStretchesNoDeadline() {
        grid.cluster.servers().subList(0, 2).forEach(server -> server.machine().skewClock(3_600_000_000L));
        grid.runSeconds(30);
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(
                Effect.of(GATEWAY, "breaker-7", "close").before(turn.now().plusSeconds(5))));
        grid.runSeconds(1);
        assertThat(grid.attempts).isNotEmpty();
        // An operator mends the clocks.
        grid.cluster.servers().forEach(server -> server.machine().skewClock(0));
        grid.runSeconds(20);
        assertThat(grid.operated).isEmpty();
        grid.failure = null;
        grid.runSeconds(40);

        rightBehaviour(() -> assertThat(grid.statuses()).as("%s", grid.operated).containsExactly(EXPIRED));
    }
}
