package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Agents find a device where an operator has said that it is, whatever other hosts report. */
class DeviceRegisterTest {
    private static final List<String> BREAKER = List.of("breaker-7");

    private final Substations grid = new Substations(1, 2);

    private void report(String host, List<String> devices) {
        grid.await(grid.cluster.host(host).describe(new HostProfile(List.of(), devices)));
    }

    private void order(RosterRequest.Change change) {
        grid.await(grid.client.call(ClusterMap.ROSTER, change));
    }

    /** The host that an agent is given for the breaker, or why it is given none. */
    private String lookUpBreaker() {
        grid.runSeconds(11);
        List<String> answers = new ArrayList<>();
        grid.run(turn -> {
            try {
                answers.add(turn.hostOf("breaker-7").orElse("none"));
            } catch (IllegalStateException unassigned) {
                answers.add(unassigned.toString());
            }
        });
        grid.runSeconds(3);
        return answers.getLast();
    }

    @Test
    void aHostsClaimToAnothersDeviceDoesNotHideItFromAgents() {
        report("host-3", BREAKER);
        order(new RosterRequest.AssignDevices("host-3", BREAKER, false));
        report("host-5", BREAKER);

        assertThat(lookUpBreaker()).isEqualTo("host-3");
    }

    @Test
    void aReportAloneSendsNoAgentAnywhereEvenAfterAnElection() {
        assertThat(lookUpBreaker()).isEqualTo("none");
        report("host-5", BREAKER);
        grid.cluster.leadingServer(ClusterMap.ROSTER).orElseThrow().machine().kill();

        assertThat(lookUpBreaker()).contains("reported by host-5", "hopmail devices assign HOST breaker-7");
    }

    @Test
    void aRewiredDeviceIsFoundNowhereUntilAnOperatorMovesIt() {
        order(new RosterRequest.AssignDevices("host-3", BREAKER, false));
        assertThat(lookUpBreaker()).isEqualTo("host-3");
        report("host-5", BREAKER);
        assertThat(lookUpBreaker()).contains("not by host-3", "--move");

        assertThatThrownBy(() -> order(new RosterRequest.AssignDevices("host-5", BREAKER, false)))
                .hasMessageContaining("assigned to host-3");
        assertThatThrownBy(() -> order(new RosterRequest.AssignDevices("host-9", BREAKER, true)))
                .hasMessageContaining("no host named host-9");
        order(new RosterRequest.AssignDevices("host-5", BREAKER, true));
        assertThat(lookUpBreaker()).isEqualTo("host-5");

        order(new RosterRequest.UnassignDevices(BREAKER));
        assertThat(lookUpBreaker()).contains("assigned to no host");
        assertThat(grid.await(grid.client.audit()))
                .filteredOn(entry -> entry.subject().equals("breaker-7"))
                .map(AuditEntry::detail)
                .containsExactly("to host-3", "to host-5, from host-3", "from host-5");
    }
}
