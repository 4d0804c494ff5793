package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateMap;
import dev.hopmail.api.Turn;
import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command waits anywhere with a verdict that has gone stale. */
class OneVerdictTest extends HeldGrid {
    private final CompletableFuture<Connector.Result> answer = new CompletableFuture<>();

    private static Effect operate(String device, String how) {
        return Effect.at("host-1", UNIT, device, how);
    }

    private void createAndTell(String agent, Consumer<Turn> turn) {
        grid.await(grid.client.create(agent, "Crew", "host-1", null));
        grid.await(grid.client.sender("ops/" + agent).send(agent, grid.script(turn)));
    }

    private Connector.Command waitInConnector() {
        grid.nextAttempt = _ -> answer;
        order(turn -> turn.effect(operate("tie", "open")));
        return grid.attempts.getLast();
    }

    private void changeLeader() {
        SimMachine leader =
                grid.cluster.leadingServer(depotOf("host-1")).orElseThrow().machine();
        leader.kill();
        grid.cluster.restart(leader);
        grid.runSeconds(8);
    }

    private void assertRefusedUnsent(Connector.Command waiting, String why) {
        assertThat(waiting.late()).isTrue();
        answer.completeExceptionally(AttemptException.notSent("called off"));
        grid.runSeconds(3);
        assertThat(grid.statuses()).containsExactly(REFUSED);
        assertThat(grid.outcomes.iterator().next().detail()).contains(why);
    }

    @Test
    void anotherAgentsCommandWaitsForTheAttemptAndMeetsItsUnknownOutcome() {
        waitInConnector();
        createAndTell("other", turn -> turn.effect(operate("tie", "close")));
        grid.runSeconds(2);

        answer.completeExceptionally(new TimeoutException());
        grid.runSeconds(3);

        assertThat(grid.attempts).hasSize(1);
        assertThat(grid.statuses()).containsExactlyInAnyOrder(UNKNOWN, REFUSED);
    }

    @Test
    void itWaitsInAnySpellingAndUnderANewLeader() {
        waitInConnector();
        createAndTell("another", turn -> turn.effect(operate("TIE", "close")));
        changeLeader();
        assertThat(grid.attempts).hasSize(1);

        answer.complete(new Connector.Result(true, ""));
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(CONFIRMED, CONFIRMED);
    }

    private void growCrew() {
        order(turn -> turn.map(StateMap.of("notes", String.class, String.class)).put("all", "x".repeat(300_000)));
    }

    /** Until the returned action is run, the grown crew cannot land. Small agents can. */
    private Runnable holdUpCrew() {
        return drop(frame -> frame instanceof ParcelFrame.Piece piece && piece.cost() > 50_000);
    }

    private void moveHostTo(int depot) {
        change(new RosterRequest.MoveHosts(List.of("host-1"), depot));
    }

    private void queueOthers() {
        growCrew();
        waitInConnector();
        IntStream.range(0, 20).forEach(i -> createAndTell("other-" + i, turn -> turn.effect(operate("tie", "close"))));
    }

    private void assertOthersFollowTheAnswer(int depot) {
        grid.runSeconds(15);
        assertThat(grid.inspect().location().depot()).isEqualTo(depot);
        assertThat(grid.attempts).hasSize(1);

        answer.complete(new Connector.Result(true, ""));
        grid.runSeconds(5);

        assertThat(grid.statuses()).hasSize(21).containsOnly(CONFIRMED);
        assertThat(grid.await(grid.client.topology()).movingHosts()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 15})
    void itWaitsHoweverLateTheOtherAgentFollowsItsHost(int seconds) {
        queueOthers();
        int heir = depotOf(farHost());
        Runnable mend = holdUpCrew();

        moveHostTo(heir);
        grid.runSeconds(seconds);
        mend.run();

        assertOthersFollowTheAnswer(heir);
    }

    @Test
    void itWaitsThoughTheHostIsMovedBackMeanwhile() {
        queueOthers();
        int first = depotOf("host-1");
        Runnable mend = holdUpCrew();

        moveHostTo(depotOf(farHost()));
        grid.runSeconds(2);
        moveHostTo(first);
        grid.runSeconds(15);
        mend.run();

        assertOthersFollowTheAnswer(first);
    }

    @Test
    void aHostsMoveDelaysNoCommandAtADeviceThatHasNoAttempt() {
        growCrew();
        waitInConnector();
        createAndTell("other", _ -> {});
        var _ = holdUpCrew();
        moveHostTo(depotOf(farHost()));
        grid.runSeconds(2);

        int raise = grid.script(turn -> turn.effect(operate("tap", "raise")));
        grid.await(grid.client.sender("ops/later").send("other", raise));
        grid.runSeconds(0.2);

        assertThat(grid.operated).containsExactly("raise@host-1");
    }

    /** A staying agent's attempt at a shared device, whose host is then cut off until the returned action is run. */
    private Runnable loseHostDuring(Effect command) {
        grid.shared = true;
        grid.nextAttempt = _ -> answer;
        order(turn -> {
            turn.stay();
            turn.effect(command);
        });
        List<SimMachine> servers =
                grid.cluster.servers().stream().map(SimServer::machine).toList();
        return grid.cluster
                .network()
                .partition(List.of(grid.cluster.host("host-1").machine()), servers, true);
    }

    private void closeSharedTieFromNeighbour() {
        String neighbour = grid.cluster.topology().district(depotOf("host-1")).stream()
                .map(ClusterMap.Host::name)
                .filter(host -> !host.equals("host-1"))
                .findFirst()
                .orElseThrow();
        grid.await(grid.client.create("other", "Crew", neighbour, null));
        int close = grid.script(
                turn -> turn.effect(Effect.of(GATEWAY, "tie", "close").withoutDeadline()));
        grid.await(grid.client.sender("ops/other").send("other", close));
    }

    private void assertRefusedForAnUnknownOutcome() {
        assertThat(grid.attempts).hasSize(1);
        assertThat(grid.outcomes).singleElement().satisfies(end -> {
            assertThat(end.status()).isEqualTo(REFUSED);
            assertThat(end.detail()).contains("the unknown outcome of");
        });
    }

    @Test
    void anAttemptAtALostHostEndsUnknownOnceItIsLateAndInAnothersWay() {
        var _ = loseHostDuring(Effect.of(GATEWAY, "tie", "open").within(Duration.ofSeconds(20)));
        closeSharedTieFromNeighbour();
        grid.runSeconds(15);
        assertThat(grid.outcomes).isEmpty();

        grid.runSeconds(5);
        assertRefusedForAnUnknownOutcome();

        resolveAsActed();
        int close = grid.script(
                turn -> turn.effect(Effect.of(GATEWAY, "tie", "close").withoutDeadline()));
        grid.await(grid.client.sender("ops/again").send("other", close));
        grid.runSeconds(1);
        assertThat(grid.statuses()).containsExactly(REFUSED, CONFIRMED);
    }

    @Test
    void soItDoesAfterItsDeadHostHasChangedDistrict() {
        var _ = loseHostDuring(Effect.of(GATEWAY, "tie", "open").within(Duration.ofSeconds(20)));
        closeSharedTieFromNeighbour();

        moveHostTo(depotOf(farHost()));
        grid.runSeconds(40);

        assertRefusedForAnUnknownOutcome();
    }

    @Test
    void oneWithoutADeadlineHasAMinute() {
        var _ = loseHostDuring(Effect.of(GATEWAY, "tie", "open").withoutDeadline());
        closeSharedTieFromNeighbour();
        grid.runSeconds(55);
        assertThat(grid.outcomes).isEmpty();

        grid.runSeconds(10);

        assertRefusedForAnUnknownOutcome();
    }

    @Test
    void oneThatIsInNobodysWayKeepsItsTrueOutcome() {
        Runnable mend = loseHostDuring(Effect.of(GATEWAY, "tie", "open").within(Duration.ofSeconds(5)));
        answer.complete(new Connector.Result(true, ""));
        grid.runSeconds(70);

        mend.run();
        grid.runSeconds(10);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void oneThatExpiresInLineSaysWhomItWaitedFor() {
        waitInConnector();

        createAndTell("other", turn -> turn.effect(operate("tie", "close").within(Duration.ofSeconds(2))));
        grid.runSeconds(3);

        assertThat(grid.outcomes).singleElement().matches(end -> end.detail().contains("while crew had an attempt"));
    }

    @Test
    void holdsThatKeepChangingElsewhereRefuseNothing() {
        grid.failure = AttemptException.notSent("no connection");
        order(turn -> turn.effect(operate("tie", "open")));
        Runnable mend = drop(frame -> frame instanceof HoldFrame.Current);
        grid.failure = null;
        for (int i = 0; i < 12; i++) {
            holdBriefly(HoldScope.ofDevice("other-" + i));
            grid.runSeconds(1);
        }

        mend.run();
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void aHoldRefusesThoseInLineAtOnce() {
        waitInConnector();
        createAndTell("other", turn -> turn.effect(operate("tie", "close")));
        grid.runSeconds(1);

        String id = hold(TIE).hold().id();
        grid.runSeconds(1);

        assertThat(grid.outcomes).singleElement().satisfies(end -> assertStopped(end, id));
    }

    @Test
    void anotherDeviceDoesNotWait() {
        waitInConnector();

        createAndTell("other", turn -> turn.effect(operate("tap", "raise")));
        grid.runSeconds(1);

        assertThat(grid.operated).containsExactly("raise@host-1");
    }

    @Test
    void agentsTakeTurnsAtABusyDeviceWithNoPause() {
        waitInConnector();
        List<String> agents = List.of("a", "b", "c");
        for (String agent : agents) {
            createAndTell(agent, turn -> IntStream.range(0, 10).forEach(_ -> turn.effect(operate("tie", agent))));
            grid.runSeconds(0.2);
        }

        answer.complete(new Connector.Result(true, ""));
        grid.world.runUntil(() -> grid.operated.size() == 30, 2 * World.SECOND);

        assertThat(grid.operated)
                .isEqualTo(IntStream.range(0, 30)
                        .mapToObj(turn -> agents.get(turn % 3) + "@host-1")
                        .toList());
    }

    @Test
    void aWithdrawalReachesAConnectorsQueue() {
        Connector.Command waiting = waitInConnector();

        grid.await(grid.client.withdraw(CREW, waiting.id()));
        grid.runSeconds(0.1);

        assertRefusedUnsent(waiting, "withdrawn by");
    }

    @Test
    void soDoesAHoldThatItsHostNeverHeardOf() {
        Connector.Command waiting = waitInConnector();
        Runnable mend = drop(frame -> frame instanceof DepotFrame);
        release(hold(TIE));

        mend.run();
        changeLeader();

        assertRefusedUnsent(waiting, "hold ");
    }

    @Test
    void aQueuedCommandIsRefusedAsSoonAsItsDepotHearsOfAHoldThatItOutwaited() {
        grid.nextAttempt = _ -> answer;
        order(turn -> {
            turn.effect(close("host-1").withoutDeadline());
            turn.effect(close("host-1").withoutDeadline());
        });
        Runnable mend = drop(frame -> frame instanceof HoldFrame);
        HoldRequest.Place place = new HoldRequest.Place("permit", TIE, "Ana", "work");
        grid.await(grid.client.call(ClusterMap.ROSTER, place));
        grid.await(grid.client.call(ClusterMap.ROSTER, new HoldRequest.Release(place.id())));
        order(turn -> turn.effect(close("host-1").withoutDeadline()));

        mend.run();
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(REFUSED, REFUSED);
    }

    @Test
    void withoutTheRosterAnOldCommandIsRefusedAndANewOneGoes() {
        grid.failure = AttemptException.notSent("no connection");
        var _ = drop(frame -> frame instanceof HoldFrame);
        order(turn -> turn.effect(operate("tie", "open")));
        grid.runSeconds(1);
        grid.failure = null;
        grid.runSeconds(10);
        assertThat(grid.outcomes)
                .extracting(Outcome::detail)
                .singleElement()
                .asString()
                .contains("could not be checked");

        order(turn -> turn.effect(operate("tie", "close")));

        assertThat(grid.statuses()).containsExactly(REFUSED, CONFIRMED);
        assertThat(grid.operated).containsExactly("close@host-1");
    }

    @Test
    void oneThatMayHaveActedWaitsForTheRoster() {
        grid.failure = new IllegalStateException("the gateway is down");
        Runnable mend = drop(frame -> frame instanceof HoldFrame);
        order(turn -> turn.effect(close("host-1")));
        grid.runSeconds(1);
        grid.failure = null;
        grid.runSeconds(20);
        assertThat(grid.outcomes).isEmpty();

        mend.run();
        grid.runSeconds(5);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }
}
