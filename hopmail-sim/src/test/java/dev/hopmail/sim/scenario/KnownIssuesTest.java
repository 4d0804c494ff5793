package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.ExpectedFailure.rightBehaviour;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.HostProfile;
import java.util.ArrayList;
import java.util.List;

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
}
