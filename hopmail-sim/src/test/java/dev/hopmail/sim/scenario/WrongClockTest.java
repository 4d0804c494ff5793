package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One machine's wrong clock moves no deadline or timer by more than a second, and several stretch no deadline. */
class WrongClockTest {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private Substations grid = new Substations(1, 2);
    private final List<Long> fired = new ArrayList<>();

    /** Sets a timer and a deadline of five seconds on host-1, for a device at host-5 that is busy for ten. */
    private void expectFiveSeconds() {
        long start = grid.world.now();
        grid.on("timer", _ -> fired.add(grid.world.now() - start));
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> {
            turn.setTimer("soon", Duration.ofSeconds(5));
            turn.effect(Effect.of(GATEWAY, "breaker", "close").at("host-5").within(Duration.ofSeconds(5)));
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

    /** Until the returned action is run, host-1 reaches no server but its depot's leader. */
    private Runnable cutFromFollowers() {
        SimMachine leader = leader();
        return cutFrom(grid.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.equals(leader))
                .toList());
    }

    private Runnable cutFrom(List<SimMachine> servers) {
        return grid.cluster
                .network()
                .partition(List.of(grid.cluster.host("host-1").machine()), servers, true);
    }

    private List<String> alerts() {
        return grid.cluster.leader(grid.inspect().location().depot()).orElseThrow().depotStatus().alerts().stream()
                .map(alert -> alert.kind() + ": " + alert.detail())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFastHostThatReachesOnlyItsLeaderWaits(boolean restarts) {
        grid.cluster.host("host-1").machine().skewClock(HOUR_MICROS);
        grid.on("timer", _ -> fired.add(grid.world.now()));
        grid.run(turn -> {
            turn.stay();
            turn.setTimer("later", Duration.ofMinutes(50));
        });
        grid.runSeconds(2);

        Runnable mend = cutFromFollowers();
        if (restarts) {
            grid.kill("host-1");
            grid.restart("host-1");
        }
        grid.runSeconds(restarts ? 15 : 620);
        close("host-1", 60);
        grid.runSeconds(1);

        assertThat(fired).isEmpty();
        assertThat(alerts()).anyMatch(alert -> alert.startsWith("clock-skew: it runs nothing"));
        mend.run();
        grid.runSeconds(10);
        assertThat(fired).isEmpty();
        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    /** Two of three servers are right, but one of them answers late. Until it does, the other two answers decide nothing. */
    @ParameterizedTest
    @CsvSource({
        "60, 45, 1",
        "45, 45, 1",
        "30, 45, 1",
        "60, 45, 8",
        "-60, -45, 8",
        "60, 60, 8",
        "60, 60, 700",
        "-60, -60, 700"
    })
    void aHostAndAServerJumpTogether(int hostMinutes, int serverMinutes, int silentSeconds) {
        List<Long> errors = new ArrayList<>();
        grid.on("timer", turn -> {
            errors.add(ChronoUnit.MICROS.between(Instant.EPOCH, turn.now()) - SimMachine.trueMicros(grid.world));
            turn.setTimer("again", Duration.ofMillis(20));
        });
        grid.run(turn -> {
            turn.stay();
            turn.setTimer("again", Duration.ofMillis(20));
        });
        grid.runSeconds(2);
        List<SimMachine> followers = grid.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.equals(leader()))
                .toList();

        Runnable mend = cutFrom(followers.subList(0, 1));
        followers.get(1).skewClock(serverMinutes * HOUR_MICROS / 60);
        grid.cluster.host("host-1").machine().skewClock(hostMinutes * HOUR_MICROS / 60);
        grid.runSeconds(silentSeconds);
        mend.run();
        grid.runSeconds(15);
        int before = errors.size();
        grid.runSeconds(1);

        // A second, and the time for which the late answer was on its way.
        assertThat(errors.stream()
                        .filter(micros -> Math.abs(micros) > 2_200_000)
                        .limit(3))
                .isEmpty();
        assertThat(errors).hasSizeGreaterThan(before);
    }

    @Test
    void aSoundHostWorksWithOnlyItsLeaderWhoseClockThenExpiresNothing() {
        grid.run(Turn::stay);
        grid.runSeconds(1);
        var _ = cutFromFollowers();
        grid.kill("host-1");
        grid.restart("host-1");
        grid.failure = AttemptException.notSent("no connection");
        close("host-1", 600);
        grid.runSeconds(15);
        assertThat(grid.attempts).isNotEmpty();

        leader().skewClock(HOUR_MICROS);
        grid.runSeconds(15);

        assertThat(grid.statuses()).isEmpty();
    }

    @Test
    void slowServersStretchNoDeadlineFromOutside() {
        skewServers(3, -120_000_000);
        grid.runSeconds(15);
        Instant deadline = Instant.EPOCH
                .plus(SimMachine.trueMicros(grid.world), ChronoUnit.MICROS)
                .plusSeconds(5);
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "close").before(deadline)));
        grid.runSeconds(6.1);

        grid.failure = null;
        grid.runSeconds(30);
        assertThat(grid.operated).isEmpty();
        assertThat(grid.statuses()).containsExactly(EXPIRED);
    }

    @Test
    void aFastHostGivesACommandAllTheTimeThatItsTurnCounted() {
        grid.cluster.host("host-1").machine().skewClock(28_000_000);
        grid.failure = AttemptException.notSent("no connection");
        close("host-1", 30);
        grid.runSeconds(5);

        grid.failure = null;
        grid.runSeconds(30);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    private void expectTrueTimeInNextTurn(Runnable meanwhile) {
        List<Long> behind = new ArrayList<>();
        grid.run(turn -> behind.add(
                SimMachine.trueMicros(grid.world) / 1_000 - turn.now().toEpochMilli()));
        meanwhile.run();
        grid.runSeconds(20);

        assertThat(behind.getLast()).isBetween(-1_100L, 1_100L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuspendedHostThatReachesItsLeaderFirstDoesNotWakeInThePast(boolean wallClockStandsToo) {
        SimMachine host = grid.cluster.host("host-1").machine();
        grid.run(Turn::stay);
        grid.runSeconds(1);
        Runnable mend = cutFromFollowers();
        Objects.requireNonNull(host.process()).suspend(15 * World.SECOND);
        host.skewClock(wallClockStandsToo ? -15_000_000 : 0);
        grid.runSeconds(5);

        expectTrueTimeInNextTurn(() -> {
            grid.runSeconds(15);
            mend.run();
        });
    }

    @Test
    void aHostThatIsSuspendedWithItsServersDoesNotWakeInThePast() {
        grid.cluster
                .machines()
                .forEach(machine -> Objects.requireNonNull(machine.process()).suspend(5 * World.SECOND));
        Runnable answer = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.Time);

        expectTrueTimeInNextTurn(() -> {
            grid.runSeconds(5.5);
            answer.run();
        });
    }

    @Test
    void aHostThatCannotCheckItsClockCanBeDrained() {
        Runnable order = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.Perform);
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "close")));
        grid.runSeconds(0.1);
        var _ = cutFromFollowers();
        grid.cluster.host("host-1").machine().skewClock(HOUR_MICROS);
        order.run();

        grid.cluster.administrator().drain(List.of("host-1"), true);
        grid.runSeconds(30);

        assertThat(grid.host()).isNotEqualTo("host-1");
        assertThat(grid.attempts).isEmpty();
    }

    @Test
    void aHostDoesNotFollowItsLeaderAlone() {
        grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine()
                .skewClock(-HOUR_MICROS);
        grid.runSeconds(15);
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "close").within(Duration.ofSeconds(5))));
        grid.runSeconds(1);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void aWrongClockOnMostServersStretchesNoDeadline() {
        grid.cluster.servers().subList(0, 2).forEach(server -> server.machine().skewClock(3_600_000_000L));
        grid.runSeconds(30);
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker-7", "close").within(Duration.ofSeconds(5))));
        grid.runSeconds(1);
        assertThat(grid.attempts).isNotEmpty();
        // An operator mends the clocks.
        grid.cluster.servers().forEach(server -> server.machine().skewClock(0));
        grid.runSeconds(20);
        assertThat(grid.operated).isEmpty();
        grid.failure = null;
        grid.runSeconds(40);

        assertThat(grid.statuses()).as("%s", grid.operated).containsExactly(EXPIRED);
    }

    private void skewServers(int count, long micros) {
        grid.cluster
                .servers()
                .subList(0, count)
                .forEach(server -> server.machine().skewClock(micros));
    }

    private SimMachine leader() {
        return grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine();
    }

    private void close(String host, int seconds) {
        grid.run(turn ->
                turn.effect(Effect.of(GATEWAY, "breaker", "close").at(host).within(Duration.ofSeconds(seconds))));
    }

    @ParameterizedTest
    @CsvSource({"host, 1", "host, -1", "leader, 1", "leader, -1"})
    void oneWrongClockExpiresNothing(String whose, int hours) {
        (whose.equals("host") ? grid.cluster.host("host-1").machine() : leader()).skewClock(hours * HOUR_MICROS);
        grid.readNanos = 2 * World.SECOND;
        close("host-1", 5);
        grid.run(turn -> {
            turn.effect(Effect.of(UNIT, "lamp", "on"));
            turn.read(DeviceRead.of(UNIT, "volts"));
        });
        grid.runSeconds(4);

        assertThat(grid.statuses()).containsExactly(CONFIRMED, CONFIRMED);
        assertThat(grid.readings).singleElement().matches(DeviceReading::answered);
    }

    @Test
    void aFastHostThatRestartsJudgesNothingBeforeItHasCheckedItsClock() {
        grid.run(Turn::stay);
        grid.failure = AttemptException.notSent("no connection");
        close("host-1", 60);
        grid.awaitAttempt();
        grid.runSeconds(0.1);
        grid.kill("host-1");
        grid.runSeconds(1);
        grid.failure = null;
        grid.cluster.host("host-1").machine().skewClock(HOUR_MICROS);
        Runnable answer = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.Time);
        grid.restart("host-1");
        grid.runSeconds(1);
        answer.run();
        grid.runSeconds(10);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @ParameterizedTest
    @CsvSource({"1", "-1"})
    void aConnectorsWaitEndsOnTimeWhenItsHostsClockIsMended(int hours) {
        grid.cluster.host("host-1").machine().skewClock(hours * HOUR_MICROS);
        grid.nextAttempt = _ -> new CompletableFuture<>();
        close("host-1", 10);
        grid.runSeconds(3);
        grid.cluster.host("host-1").machine().skewClock(0);
        grid.runSeconds(5);
        assertThat(grid.attempts).singleElement().matches(command -> !command.late());

        grid.runSeconds(3);
        assertThat(grid.attempts).singleElement().matches(Connector.Command::late);
    }

    /** The step is less than the command's age, so no clock shows a time before it was recorded. */
    @ParameterizedTest
    @ValueSource(strings = {"nothing", "leader", "host"})
    void aSmallStepBackStretchesNoDeadline(String restarts) {
        skewServers(3, 30_000_000);
        grid.run(Turn::stay);
        grid.runSeconds(15);
        grid.failure = AttemptException.notSent("no connection");
        close("host-1", 60);
        grid.runSeconds(35);
        skewServers(3, 0);
        if (!restarts.equals("nothing")) {
            SimMachine machine = restarts.equals("leader")
                    ? leader()
                    : grid.cluster.host("host-1").machine();
            machine.kill();
            grid.cluster.restart(machine);
        }
        grid.runSeconds(26);
        grid.failure = null;
        grid.runSeconds(60);

        assertThat(grid.statuses()).as("%s", grid.operated).containsExactly(EXPIRED);
    }

    @Test
    void aCommandFromTheFutureExpiresWhenNobodyKnowsItsAge() {
        skewServers(3, HOUR_MICROS);
        grid.run(Turn::stay);
        grid.runSeconds(15);
        grid.failure = AttemptException.notSent("no connection");
        close("host-1", 30);
        grid.awaitAttempt();
        grid.runSeconds(0.1);
        grid.cluster.machines().forEach(machine -> machine.skewClock(0));
        List<SimMachine> machines = Stream.concat(
                        grid.cluster.servers().stream().map(SimServer::machine),
                        Stream.of(grid.cluster.host("host-1").machine()))
                .toList();
        machines.forEach(SimMachine::kill);
        grid.runSeconds(40);
        grid.failure = null;
        machines.forEach(grid.cluster::restart);
        grid.runSeconds(20);

        assertThat(grid.statuses()).as("%s", grid.operated).containsExactly(EXPIRED);
        assertThat(grid.outcomes).allMatch(outcome -> outcome.detail().contains("its depot has restarted"));
    }

    @Test
    void whenTwoClocksStandAgainstTwoTheLaterCountsAndAnAlertSaysSo() {
        SimMachine right = leader();
        Instant past = Instant.EPOCH.plus(right.micros(), ChronoUnit.MICROS);
        grid.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.equals(right))
                .forEach(machine -> machine.skewClock(-HOUR_MICROS));
        grid.runSeconds(15);
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "close").before(past)));
        grid.runSeconds(1);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
        assertThat(grid.cluster
                        .leader(grid.inspect().location().depot())
                        .orElseThrow()
                        .depotStatus()
                        .alerts())
                .anyMatch(alert ->
                        alert.kind().equals("clock-skew") && alert.subject().equals("host-1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aFastMachineWithAHostAndAServerIsOneWrongClock(int server) {
        grid = new Substations(1, 2, Map.of("host-1", "server-" + server));
        assertThat(grid.cluster.founding().members(grid.inspect().location().depot()))
                .contains("server-" + server);
        grid.cluster.servers().get(server - 1).machine().skewClock(HOUR_MICROS);
        grid.cluster.host("host-1").machine().skewClock(HOUR_MICROS);
        grid.runSeconds(15);
        close("host-1", 5);
        grid.runSeconds(1);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void aFastServerExpiresNothingAsItIsElected() {
        SimMachine fast = grid.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.equals(leader()))
                .findFirst()
                .orElseThrow();
        fast.skewClock(HOUR_MICROS);
        grid.failure = AttemptException.notSent("no connection");
        close("host-1", 600);
        grid.runSeconds(5);
        for (int i = 0; i < 20 && !leader().equals(fast); i++) {
            Objects.requireNonNull(leader().process()).pause(3 * World.SECOND);
            grid.runSeconds(4);
        }
        assertThat(leader()).isSameAs(fast);
        grid.failure = null;
        grid.runSeconds(40);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void aFastLeaderExpiresNothingAsAHostRestarts() {
        leader().skewClock(HOUR_MICROS);
        grid.run(Turn::stay);
        grid.failure = AttemptException.notSent("no connection");
        close("host-1", 100);
        grid.awaitAttempt();
        grid.runSeconds(0.1);
        grid.kill("host-1");
        grid.runSeconds(2);
        grid.failure = null;
        grid.restart("host-1");
        grid.runSeconds(10);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void whatADeadHostSaidOfTheTimeExpiresNothingWhenItIsBack() {
        grid.cluster.machines().forEach(machine -> machine.skewClock(HOUR_MICROS));
        grid.run(Turn::stay);
        grid.runSeconds(15);
        grid.kill("host-1");
        grid.runSeconds(5);
        grid.cluster.machines().forEach(machine -> machine.skewClock(0));
        close("host-1", 60);
        grid.runSeconds(15);
        grid.restart("host-1");
        grid.runSeconds(10);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void aServerThatIsSwitchedOffNoLongerBacksAFastHost() {
        SimMachine fast = grid.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.equals(leader()))
                .findFirst()
                .orElseThrow();
        fast.skewClock(HOUR_MICROS);
        grid.runSeconds(15);
        fast.kill();
        grid.runSeconds(30);
        grid.cluster.host("host-1").machine().skewClock(HOUR_MICROS);
        grid.runSeconds(2);
        close("host-1", 5);
        grid.runSeconds(1);

        assertThat(grid.statuses()).containsExactly(CONFIRMED);
    }

    @Test
    void lanesAreSweptAfterALeadersClockWasFarAhead() {
        Rig rig = Rig.brisk();
        rig.create("a", "host-1");
        rig.create("b", "host-3");
        rig.on("write", (turn, _) -> turn.send("b", "hello"));
        SimMachine leader = rig.leaderOf(rig.depotOf("host-1")).machine();
        leader.skewClock(24 * HOUR_MICROS);
        rig.send("a", "write");
        rig.awaitDiary("b", 1);

        leader.skewClock(0);
        rig.runSeconds(90);

        int lanes = rig.inspect("b").lanes();
        assertThat(lanes).isZero();

        rig.create("c", "host-1");
        rig.send("c", "write");
        rig.send("a", "write");
        assertThat(rig.awaitDiary("b", 3)).hasSize(3);
    }

    @Test
    void nobodyIsRescuedOntoAHostThatCannotCheckItsClock() {
        assertThat(hostsAfterARescue()).doesNotContain("host-1", "host-2");
    }

    @Test
    void norIsAnybodyFromAnotherDistrict() {
        grid = new Substations(1, 1);
        List<String> hosts = hostsAfterARescue();

        assertThat(hosts).doesNotContain("host-1", "host-2");
    }

    private List<String> hostsAfterARescue() {
        var _ = cutFromFollowers();
        grid.cluster.host("host-1").machine().skewClock(HOUR_MICROS);
        List<String> agents = Rig.numbered("guest-", 32);
        agents.forEach(agent -> grid.await(grid.client.create(agent, "Crew", "host-2", null)));
        grid.runSeconds(8);

        grid.kill("host-2");
        grid.runSeconds(5);

        return agents.stream()
                .map(agent -> grid.await(grid.client.locate(agent)).host())
                .toList();
    }
}
