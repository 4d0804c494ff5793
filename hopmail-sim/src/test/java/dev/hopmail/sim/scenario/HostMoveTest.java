package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Arrival;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.check.NoFalseAlarm;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A host changes district, and its agent and its devices notice nothing. */
class HostMoveTest {
    private static final String HOST = "host-1";

    /** Each is reached when its frame is sent. */
    enum Step {
        HOST_TOLD,
        CLAIMED,
        DISMISSED,
        CEDED,
        PARCEL_SENT,
        WELCOMED,
        EMPTIED,
        ROSTER_TOLD;

        boolean is(Frame frame) {
            return switch (this) {
                case HOST_TOLD -> frame instanceof DepotFrame.Redistricted;
                case CLAIMED -> frame instanceof DistrictFrame.Claim claim && claim.heard();
                case DISMISSED -> frame instanceof DepotFrame.Farewell;
                case CEDED -> frame instanceof DistrictFrame.Ceded;
                case PARCEL_SENT -> frame instanceof ParcelFrame.Piece;
                case WELCOMED -> frame instanceof DepotFrame.Welcome;
                case EMPTIED -> frame instanceof DistrictFrame.Ceded ceded && ceded.emptied();
                case ROSTER_TOLD -> frame instanceof DistrictFrame.Moved;
            };
        }
    }

    enum Victim {
        HOST,
        OLD_LEADER,
        NEW_LEADER,
        ROSTER_LEADER,
        EVERYONE
    }

    private final Substations grid = new Substations(1, 2);
    private final SimCluster cluster = grid.cluster;
    private final int oldDepot = cluster.founding().host(HOST).depot();
    private final int newDepot = cluster.founding().host("host-3").depot();
    private final List<String> arrivals = new ArrayList<>();
    /** Of committed turns, as "incarnation@host". */
    private final Set<String> stays = new HashSet<>();

    HostMoveTest() {
        grid.on("arrival", turn -> arrivals.add(turn.host()));
        cluster.observe(new Observer() {
            @Override
            public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
                stays.add(incarnation + "@" + host);
            }
        });
        new NoFalseAlarm(cluster).start();
    }

    private CompletableFuture<?> order(int depot) {
        return grid.client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of(HOST), depot));
    }

    private ClusterMap.Host host() {
        return cluster.topology().host(HOST);
    }

    private void awaitMoved(int depot) {
        until(() -> host().depot() == depot && host().move() == null);
    }

    private void until(BooleanSupplier condition) {
        for (int left = 3_000; !condition.getAsBoolean(); left--) {
            assertThat(left).as("hundredths of a second left, with %s", host()).isPositive();
            grid.runSeconds(0.01);
        }
    }

    private void move(int depot) {
        grid.await(order(depot));
        awaitMoved(depot);
    }

    private void stay() {
        grid.run(Turn::stay);
        grid.runSeconds(1);
    }

    private static void trip(Turn turn) {
        turn.effect(Effect.of(Substations.UNIT, "breaker", "trip"));
    }

    private SimMachine leaderOf(int group) {
        return cluster.leadingServer(group).orElseThrow().machine();
    }

    private DepotStatus statusOf(int depot) {
        return cluster.leader(depot).orElseThrow().depotStatus();
    }

    /** Loses every frame that matches, until the returned action is run. */
    private Runnable drop(Predicate<Frame> which) {
        return tap((_, _, frame, _) -> !which.test(frame instanceof GroupFrame.Marked marked ? marked.frame() : frame));
    }

    private Runnable tap(Network.Tap tap) {
        cluster.network().tap(tap);
        return () -> cluster.network().untap(tap);
    }

    private CompletableFuture<Void> reached(Step step) {
        CompletableFuture<Void> reached = new CompletableFuture<>();
        drop(frame -> {
            if (step.is(frame)) {
                grid.world.after(0, () -> reached.complete(null));
            }
            return false;
        });
        return reached;
    }

    private void assertUndisturbedIn(int depot) {
        List<Long> seen = new ArrayList<>();
        grid.await(grid.client
                .sender("ops/last")
                .send(Substations.CREW, grid.script(turn -> seen.add(turn.incarnation()))));
        grid.runSeconds(2);
        assertThat(seen).containsOnly(1L);
        assertThat(stays).containsExactly("1@" + HOST);
        assertThat(arrivals).isEmpty();
        assertThat(grid.inspect().trail()).hasSize(1);
        assertThat(grid.inspect().location().depot()).isEqualTo(depot);
    }

    @Test
    void thereAndBackNoMessageWaitsLongAndEveryCommandIsConfirmed() {
        List<Long> waits = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            if (i % 100 == 0) {
                assertThat(host().move()).isNull();
                var _ = order(i % 200 == 0 ? newDepot : oldDepot);
            }
            long sent = grid.world.now();
            String device = "breaker-" + i;
            grid.run(turn -> {
                waits.add(grid.world.now() - sent);
                turn.effect(Effect.of(Substations.UNIT, device, device));
            });
            grid.runSeconds(0.005);
        }
        grid.runSeconds(3);

        assertThat(Collections.max(waits)).isLessThan(200 * World.MILLI);
        assertThat(grid.operated).hasSize(600).doesNotHaveDuplicates();
        assertThat(grid.statuses()).hasSize(600).containsOnly(Outcome.Status.CONFIRMED);
        assertThat(grid.attempts).allMatch(command -> command.incarnation() == 1);
        assertUndisturbedIn(oldDepot);
    }

    static Stream<Arguments> crashes() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(Victim.values())
                        .flatMap(victim ->
                                Stream.of(Arguments.of(step, victim, true), Arguments.of(step, victim, false))));
    }

    @ParameterizedTest
    @MethodSource("crashes")
    void aCrashAtAnyStepCostsOnlyTime(Step step, Victim victim, boolean silent) {
        stay();
        StateKey<String> diary = StateKey.of("diary", String.class);
        List<SimMachine> machines = switch (victim) {
            case HOST -> List.of(cluster.host(HOST).machine());
            case OLD_LEADER -> List.of(leaderOf(oldDepot));
            case NEW_LEADER -> List.of(leaderOf(newDepot));
            case ROSTER_LEADER -> List.of(leaderOf(ClusterMap.ROSTER));
            case EVERYONE ->
                cluster.machines().stream()
                        .filter(each -> !cluster.clientMachines().contains(each))
                        .toList();
        };
        CompletableFuture<Void> struck = reached(step).thenRun(() -> {
            machines.forEach(silent ? SimMachine::cutPower : SimMachine::kill);
            grid.world.after(4 * World.SECOND, () -> machines.forEach(cluster::restart));
        });

        cluster.administrator().moveHosts(List.of(HOST), newDepot);
        StringBuilder expected = new StringBuilder();
        for (int i = 0; i < 100; i++) {
            String line = i + " ";
            expected.append(line);
            grid.run(turn -> {
                turn.set(diary, turn.get(diary, "") + line);
                turn.effect(Effect.of(Substations.GATEWAY, "tap", line));
            });
            grid.runSeconds(0.005);
        }
        awaitMoved(newDepot);
        grid.runSeconds(20);

        assertThat(struck).isCompleted();
        assertThat(grid.await(grid.client.read(Substations.CREW)).get(diary)).contains(expected.toString());
        assertThat(String.join("", grid.operated).replace("@" + HOST, "")).isEqualTo(expected.toString());
        assertUndisturbedIn(newDepot);
    }

    @Test
    void aCommandUnderWayKeepsItsTrueOutcomeAndHoldsNothingUp() {
        CompletableFuture<Connector.Result> answer = new CompletableFuture<>();
        grid.nextAttempt = _ -> answer;
        grid.run(turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker", "trip")));
        grid.awaitAttempt();

        move(newDepot);
        assertUndisturbedIn(newDepot);
        answer.complete(new Connector.Result(false, "it is earthed"));
        grid.runSeconds(2);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.REFUSED);
        assertThat(grid.attempts).hasSize(1);
    }

    @Test
    void aLostAttemptIsAskedAboutThroughTheHostsNewDepot() {
        grid.nextAttempt = _ -> new CompletableFuture<>();
        grid.run(HostMoveTest::trip);
        grid.awaitAttempt();
        grid.kill(HOST);
        until(() -> !grid.outcomes.isEmpty());
        String id = grid.attempts.getFirst().id();

        move(newDepot);
        assertThatThrownBy(() -> grid.await(grid.client.resolve(Substations.CREW, id, false)))
                .hasMessageContaining("may yet act");
        grid.restart(HOST);
        grid.runSeconds(5);

        grid.await(grid.client.resolveWithPathClear(Substations.CREW, id, false));
        assertThat(grid.inspect().effects()).isEmpty();
    }

    @Test
    void aHostThatIsDownTakesItsParkedAgentAlong() {
        stay();
        grid.kill(HOST);
        grid.runSeconds(2);
        grid.run(turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker", "trip")));

        move(newDepot);
        grid.runSeconds(12);
        assertThat(grid.inspect().phase()).isEqualTo(AgentInfo.Phase.PARKED);
        grid.restart(HOST);

        assertUndisturbedIn(newDepot);
        assertThat(grid.operated).containsExactly("trip@" + HOST);
    }

    @Test
    void theNewDepotRescuesTheAgentOfAHostThatDiesOnTheWay() {
        grid.runSeconds(10);
        var _ = reached(Step.HOST_TOLD).thenRun(cluster.host(HOST).machine()::cutPower);
        move(newDepot);
        grid.runSeconds(4);

        assertThat(arrivals).hasSize(1).doesNotContain(HOST);
    }

    @Test
    void theAgentOfAHostThatIsRemovedOnTheWayGetsAnother() {
        drop(Step.CEDED::is);
        CompletableFuture<Void> sent = reached(Step.PARCEL_SENT);
        grid.await(order(newDepot));
        grid.await(sent);
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke("host:" + HOST)));
        grid.runSeconds(4);

        assertThat(arrivals).hasSize(1).doesNotContain(HOST);
    }

    @Test
    void aPausedAgentStaysPaused() {
        grid.await(grid.client.pause(Substations.CREW));
        grid.run(_ -> {});
        move(newDepot);
        grid.runSeconds(2);
        assertThat(stays).isEmpty();

        grid.await(grid.client.resume(Substations.CREW));
        assertUndisturbedIn(newDepot);
    }

    @Test
    void anAgentThatADrainHasParkedRunsOnlyWhenThatEnds() {
        stay();
        cluster.administrator().drain(List.of(HOST), true);
        grid.runSeconds(2);
        stays.clear();
        grid.run(_ -> {});
        move(newDepot);
        grid.runSeconds(2);
        assertThat(stays).isEmpty();
        assertThat(grid.inspect().phase()).isEqualTo(AgentInfo.Phase.PARKED);

        cluster.administrator().drain(List.of(HOST), false);
        assertUndisturbedIn(newDepot);
    }

    @Test
    void aHostIsNotCalledEmptyWhileItsAgentIsOnItsWay() {
        Runnable pass = drop(Step.PARCEL_SENT::is);
        grid.await(order(newDepot));
        cluster.administrator().drain(List.of(HOST), true);
        grid.runSeconds(5);

        assertThat(statusOf(newDepot).hosts()).noneMatch(DepotStatus.HostStatus::draining);
        assertThat(cluster.host(HOST).occupied()).isTrue();

        pass.run();
        awaitMoved(newDepot);
        grid.runSeconds(3);
        assertThat(statusOf(newDepot).hosts()).anyMatch(host -> host.draining() && host.agents() == 0);
        assertThat(cluster.host(HOST).occupied()).isFalse();
    }

    @Test
    void aParcelThatLandsAfterItsHostHasLeftIsSentOn() {
        grid.await(grid.client.move(Substations.CREW, "host-5"));
        grid.runSeconds(1);
        Runnable pass = drop(Step.PARCEL_SENT::is);
        grid.run(turn -> turn.hop(HOST));
        grid.runSeconds(1);

        move(newDepot);
        pass.run();
        grid.runSeconds(8);

        assertThat(arrivals).containsExactly("host-5", HOST);
        assertThat(grid.inspect().trail().getLast().cause()).isEqualTo(Arrival.Cause.HOPPED);
        assertThat(grid.inspect().location().depot()).isEqualTo(newDepot);
    }

    @Test
    void aHostThatCannotReachItsNewDepotGoesOnWorkingAndCanBeMovedBack() {
        cluster.network()
                .tap((from, _, frame, _) -> !(frame instanceof DistrictFrame.Claim claim
                        && claim.heard()
                        && from.equals(leaderOf(newDepot))));
        grid.await(order(newDepot));
        grid.runSeconds(12);
        grid.run(HostMoveTest::trip);
        grid.runSeconds(1);

        assertThat(grid.statuses()).containsExactly(Outcome.Status.CONFIRMED);
        assertThat(statusOf(newDepot).alerts())
                .extracting(DepotStatus.Alert::kind)
                .containsExactly("move-waits");
        int third = cluster.founding().host("host-5").depot();
        assertThatThrownBy(() -> grid.await(order(third))).hasMessageContaining("still moving");

        move(oldDepot);
        assertUndisturbedIn(oldDepot);
    }

    @Test
    void aHostThatWasCutOffThroughoutFindsItsNewDepot() {
        stay();
        Runnable heal = cluster.network()
                .partition(
                        List.of(cluster.host(HOST).machine()),
                        cluster.servers().stream().map(SimServer::machine).toList(),
                        true);
        move(newDepot);
        grid.runSeconds(5);
        heal.run();

        assertUndisturbedIn(newDepot);
    }

    @Test
    void aNewDistrictIsFoundedForIt() {
        grid.await(order(0));
        grid.runSeconds(0.2);
        int founded = cluster.topology().depots().getLast();
        awaitMoved(founded);

        assertThat(cluster.founding().depots()).doesNotContain(founded);
        assertThat(grid.await(grid.client.audit()))
                .extracting(AuditEntry::action)
                .contains("add district", "move hosts");
        assertUndisturbedIn(founded);
    }

    /** It would find the host gone, and rescue the agent that has yet to follow. */
    @Test
    void aLeaderWhoseMapIsFromBeforeTheMoveLeavesTheHostAlone() {
        SimMachine leader = leaderOf(oldDepot);
        String heir = cluster.founding().members(oldDepot).get(1);
        int target = cluster.founding().depots().stream()
                .filter(depot -> depot != oldDepot && !leaderOf(depot).name().equals(heir))
                .findAny()
                .orElseThrow();
        grid.await(grid.client.move(Substations.CREW, "host-3"));
        grid.runSeconds(10);
        Runnable passParcels = drop(Step.PARCEL_SENT::is);
        grid.run(turn -> turn.hop(HOST));
        grid.runSeconds(1);
        Runnable passMaps = tap((_, to, frame, _) ->
                !(to.name().equals(heir) && frame instanceof RosterFrame.Pulse pulse && pulse.map() != null));
        move(target);

        leader.kill();
        grid.runSeconds(2);
        assertThat(cluster.leadingServer(oldDepot).orElseThrow().map().version())
                .isLessThan(cluster.topology().map().version());
        passParcels.run();
        grid.runSeconds(6);
        passMaps.run();
        grid.runSeconds(15);

        assertThat(arrivals).containsExactly("host-3", HOST);
    }

    @ParameterizedTest
    @EnumSource(Step.class)
    void aRestoreOfABackupFromTheMiddleFinishesTheMove(Step step) {
        stay();
        Runnable pass = drop(step::is);
        grid.await(order(newDepot));
        grid.runSeconds(0.5);
        Backup backup = new Backup(cluster);
        pass.run();
        awaitMoved(newDepot);

        backup.restore();
        grid.runSeconds(8);

        assertThat(host().move()).isNull();
        assertUndisturbedIn(newDepot);
    }

    /** Otherwise a host with a new disk would begin its record at a cut before that of a command which it has sent. */
    @Test
    void theNewDepotWelcomesItOnlyWithTheOldOnesCutNumber() {
        List<Long> cuts = new ArrayList<>();
        tap((_, to, frame, _) -> {
            if (frame instanceof DepotFrame.Keep keep && to.name().equals(HOST)) {
                cuts.add(keep.cut());
            }
            return true;
        });
        grid.await(grid.client.call(oldDepot, new BackupRequest.RaiseCut(7)));
        move(newDepot);
        grid.runSeconds(1);

        assertThat(cuts).containsExactly(7L);
    }
}
