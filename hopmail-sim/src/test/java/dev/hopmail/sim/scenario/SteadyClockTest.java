package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Turn;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command's age outlasts its leaders, its hosts and its hops. It is lost only with its whole depot, and then it expires. */
class SteadyClockTest {
    private Substations grid = new Substations(1, 2);

    private void setClocks(long seconds) {
        grid.cluster.machines().forEach(machine -> machine.skewClock(seconds * 1_000_000));
    }

    /** Its device is off. */
    private void closeWithin(int seconds) {
        grid.shared = true;
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "close").within(Duration.ofSeconds(seconds))));
        grid.awaitAttempt();
    }

    private void restart(SimMachine machine, double downSeconds) {
        machine.kill();
        grid.runSeconds(downSeconds);
        grid.cluster.restart(machine);
    }

    private SimMachine leader() {
        return grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine();
    }

    /** Takes under 25 s. */
    private void disturb(String how) {
        switch (how) {
            case "hops" -> {
                for (String host : List.of("host-3", "host-5", "host-2")) {
                    grid.run(turn -> turn.hop(host));
                    grid.runSeconds(2);
                    assertThat(grid.host()).isEqualTo(host);
                }
            }
            case "leaders" -> {
                for (int i = 0; i < 4; i++) {
                    restart(leader(), 0);
                    grid.runSeconds(2);
                }
                restart(grid.cluster.host(grid.host()).machine(), 0);
            }
            case "rolling restart" ->
                grid.cluster.servers().forEach(server -> {
                    restart(server.machine(), 2);
                    grid.runSeconds(2);
                });
            default -> throw new IllegalArgumentException(how);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"hops", "leaders", "rolling restart"})
    void nothingExpiresEarly(String how) {
        for (int seed = 1; seed <= 8; seed++) {
            grid = new Substations(seed, 2);
            closeWithin(70);
            disturb(how);
            grid.failure = null;
            grid.runSeconds(45);

            assertThat(grid.statuses()).as("seed %s: %s", seed, grid.outcomes).containsExactly(CONFIRMED);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"hops", "leaders", "rolling restart"})
    void aStepBackStretchesNoDeadline(String how) {
        setClocks(30);
        grid.runSeconds(15);
        long start = grid.world.now();
        closeWithin(60);
        grid.runSeconds(32);
        setClocks(0);
        disturb(how);
        grid.world.runFor(start + Duration.ofSeconds(59).toNanos() - grid.world.now());
        assertThat(grid.statuses()).isEmpty();
        grid.runSeconds(2);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
    }

    @Test
    void oneServerThatKeepsRunningKeepsTheTime() {
        closeWithin(100);
        SimMachine leader = leader();
        List<SimMachine> others = grid.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.equals(leader))
                .toList();
        grid.runSeconds(1);
        List.of(leader, others.getFirst()).forEach(SimMachine::kill);
        grid.runSeconds(5);
        grid.cluster.restart(leader);
        grid.runSeconds(5);
        grid.failure = null;
        grid.runSeconds(45);

        assertThat(grid.statuses()).as("%s", grid.outcomes).containsExactly(CONFIRMED);
    }

    @Test
    void aWholeDepotsRestartExpiresOnlyTheWaitingCommandsThatHaveADeadline() {
        closeWithin(600);
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "pump", "start")));
        grid.runSeconds(1);
        grid.cluster.servers().forEach(server -> server.machine().kill());
        grid.failure = null;
        grid.cluster.servers().forEach(server -> grid.cluster.restart(server.machine()));
        grid.runSeconds(10);
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker", "open").within(Duration.ofSeconds(5))));
        grid.runSeconds(5);

        assertThat(grid.operated).map(line -> line.replaceAll("@.*", "")).containsExactly("start", "open");
        assertThat(grid.outcomes)
                .filteredOn(outcome -> outcome.status() == EXPIRED)
                .singleElement()
                .satisfies(outcome -> assertThat(outcome.detail()).contains("its depot has restarted"));
    }

    @Test
    void aSmallStepBackWhileAllAreDownStretchesNoDeadline() {
        grid.run(Turn::stay);
        grid.cluster.machines().forEach(machine -> machine.skewClock(30_000_000));
        grid.runSeconds(15);
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.of(GATEWAY, "breaker-7", "close").within(Duration.ofSeconds(60))));
        grid.awaitAttempt();
        grid.runSeconds(0.1);
        List<SimMachine> machines = Stream.concat(
                        grid.cluster.servers().stream().map(SimServer::machine),
                        Stream.of(grid.cluster.host("host-1").machine()))
                .toList();
        machines.forEach(SimMachine::kill);
        grid.cluster.machines().forEach(machine -> machine.skewClock(0));
        grid.runSeconds(65);
        grid.failure = null;
        machines.forEach(grid.cluster::restart);
        grid.runSeconds(20);
        assertThat(grid.outcomes).hasSize(1);

        assertThat(grid.operated).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "server-1 server-2, EXPIRED",
        "server-2 server-3, EXPIRED",
        "server-1 server-2 server-3, EXPIRED",
        "server-1 host-1, CONFIRMED",
        "server-2 host-1, CONFIRMED"
    })
    void onlyMostServersClocksEndATimeLimit(String ahead, Outcome.Status status) {
        closeWithin(60);
        grid.cluster.machines().stream()
                .filter(machine -> ahead.contains(machine.name()))
                .forEach(machine -> machine.skewClock(120_000_000));
        grid.runSeconds(12);
        grid.failure = null;
        grid.runSeconds(20);

        assertThat(grid.statuses()).as("%s", grid.outcomes).containsExactly(status);
    }

    @ParameterizedTest
    @CsvSource({"-120", "120"})
    void clocksThatAreWrongOneAtATimeEndNone(long seconds) {
        closeWithin(60);
        for (int turn = 0; turn < 6; turn++) {
            SimMachine machine = grid.cluster.servers().get(turn % 3).machine();
            machine.skewClock(seconds * 1_000_000);
            grid.runSeconds(6);
            machine.skewClock(0);
            grid.runSeconds(1);
        }
        grid.failure = null;
        grid.runSeconds(15);

        assertThat(grid.statuses()).as("%s", grid.outcomes).containsExactly(Outcome.Status.CONFIRMED);
    }

    @Test
    void aDeadlineFromOutsideHoldsOnceMostSlowClocksAreMended() {
        setClocks(-120);
        grid.runSeconds(15);
        // By true time, that deadline passed a minute ago.
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.at("host-1", GATEWAY, "breaker", "close")
                .before(turn.now().plusSeconds(60))));
        grid.runSeconds(1);
        grid.cluster.servers().stream()
                .limit(2)
                .forEach(server -> server.machine().skewClock(0));
        grid.runSeconds(12);
        grid.failure = null;
        grid.runSeconds(49);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
        assertThat(grid.operated).isEmpty();
    }
}
