package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.EXPIRED;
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
