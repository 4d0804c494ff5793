package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Turn;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Open bugs of devices and their commands. */
class KnownIssuesTest {
    private final Substations grid = new Substations(1, 2);

    @KnownIssue
    void aSmallStepBackWhileAllAreDownStretchesNoDeadline() {
        grid.run(Turn::stay);
        grid.cluster.machines().forEach(machine -> machine.skewClock(30_000_000));
        grid.runSeconds(15);
        grid.failure = AttemptException.notSent("no connection");
        grid.run(turn -> turn.effect(Effect.of(Substations.GATEWAY, "breaker-7", "close")
                .before(turn.now().plusSeconds(60))));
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

        rightBehaviour(() -> assertThat(grid.operated).isEmpty());
    }
}
