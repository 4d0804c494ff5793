package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.CONFIRMED;
import static dev.hopmail.api.Outcome.Status.EXPIRED;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.client.Receipt;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimProcess;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A suspension stops a machine's monotonic clock. It must neither shorten a command's duration nor stretch it. */
class SuspensionTest {
    private static final long MINUTE = 60 * World.SECOND;

    private Substations grid = new Substations(1, 2);

    private static SimProcess on(SimMachine machine) {
        return Objects.requireNonNull(machine.process());
    }

    private static Effect close(String host, String device, int seconds) {
        return Effect.at(host, GATEWAY, device, "close").within(Duration.ofSeconds(seconds));
    }

    private Stream<SimMachine> leaderFirst() {
        SimMachine leader = grid.cluster
                .leadingServer(grid.inspect().location().depot())
                .orElseThrow()
                .machine();
        Stream<SimMachine> all = grid.cluster.servers().stream().map(SimServer::machine);
        return Stream.concat(Stream.of(leader), all).distinct();
    }

    /** All else is paused meanwhile, so that the leader stays in office. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 1", "1, 2", "2, 2", "3, 2"})
    void aLeaderThatWakesMakesNoNewCommandOldAndNoOldOneYoung(int seed, int sleepers) {
        grid = new Substations(seed, 2);
        grid.failure = AttemptException.notSent("no connection");
        grid.on("timer", turn -> turn.effect(close("host-1", "new", 40)));
        grid.run(turn -> {
            turn.effect(close("host-1", "old", 50));
            turn.setTimer("close", Duration.ofSeconds(30));
        });
        grid.runSeconds(1);
        leaderFirst().limit(sleepers).forEach(machine -> on(machine).suspend(MINUTE));
        grid.cluster.machines().forEach(machine -> on(machine).pause(MINUTE));
        grid.runSeconds(65);
        assertThat(grid.statuses()).containsExactly(EXPIRED);
        grid.runSeconds(10);
        grid.failure = null;
        grid.runSeconds(20);

        assertThat(grid.statuses()).containsExactly(EXPIRED, CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.2, 0.01})
    void aLeaderWhoseClockKeepsLeapingCommitsThoughAMemberIsDown(double gapSeconds) {
        Rig rig = new Rig();
        rig.create("a", "host-1");
        rig.runSeconds(6);
        SimMachine leader = rig.leaderOf(rig.depotOf("host-1")).machine();
        rig.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.equals(leader))
                .limit(1)
                .forEach(SimMachine::kill);
        rig.runSeconds(5);
        rig.send("a", "before");

        leader.skewClock(2_000_000);
        CompletableFuture<Receipt> receipt = rig.sender.send("a", "during");
        for (int step = 2; step <= 2 / gapSeconds; step++) {
            rig.runSeconds(gapSeconds);
            leader.skewClock(step * 2_000_000L);
        }
        boolean committed = receipt.isDone();
        rig.runSeconds(1);

        assertThat(receipt).isCompletedWithValueMatching(Receipt::acknowledged);
        assertThat(committed).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {-120, 0, 120})
    void aSuspensionOfEveryMachineStretchesNoDurationWhateverTheNextHostsClockShows(int skewSeconds) {
        grid.cluster.host("host-5").machine().skewClock(skewSeconds * 1_000_000L);
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> {
            turn.hop("host-5");
            turn.effect(close("host-5", "breaker", 30));
        });
        grid.runSeconds(5);
        assertThat(grid.attempts).isNotEmpty();
        grid.cluster.machines().forEach(machine -> on(machine).suspend(MINUTE));
        grid.runSeconds(59);
        grid.failure = null;
        grid.runSeconds(40);

        assertThat(grid.statuses()).containsExactly(EXPIRED);
        assertThat(grid.operated).isEmpty();
    }
}
