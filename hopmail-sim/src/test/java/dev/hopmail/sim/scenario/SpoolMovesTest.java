package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A device's events wait in a spool while the device or its host leaves. The agent is on host-2. */
final class SpoolMovesTest {
    private final Rig rig = new Rig(3, 2, Tuning.DEFAULT);
    private final RosterDesk roster = new RosterDesk(rig);

    SpoolMovesTest() {
        rig.create("a", "host-2");
        assign("host-1");
        report("host-1", "a", "e1");
    }

    private void assign(String host) {
        roster.ask(new RosterRequest.AssignDevices(host, List.of("rtu"), true));
        rig.runSeconds(2);
    }

    private void report(String host, String agent, String event) {
        CompletableFuture<Void> synced =
                Objects.requireNonNull(rig.inlets.get(host)).spool("rtu").append(agent, null, event);
        rig.until(synced::isDone);
        rig.runSeconds(3);
    }

    /** With one word for each run of gaps. */
    private String heard() {
        rig.runSeconds(10);
        return String.join(
                        " ",
                        rig.diary("a").stream()
                                .map(line -> line.matches("e\\d") ? line : "gap")
                                .toList())
                .replaceAll("(gap )+gap", "gap");
    }

    @Test
    void aFormerHostsEventsNeverComeAfterALaterHosts() {
        assign("host-3");
        report("host-3", "a", "e2");
        assign("host-1");
        report("host-3", "a", "e3");
        report("host-1", "a", "e4");
        assertThat(heard()).isEqualTo("e1 gap e2 gap e4");

        assign("host-3");
        rig.runSeconds(10);
        report("host-3", "a", "e5");

        assertThat(heard()).isEqualTo("e1 gap e2 gap e4 gap e5");
    }

    @Test
    void aSpareThatHasBroughtNothingLeavesAGap() {
        var _ = rig.isolate(rig.machine("host-3"));
        assign("host-3");
        report("host-3", "a", "e2");
        assign("host-1");
        report("host-1", "a", "e3");
        report("host-1", "a", "e4");

        assertThat(heard()).isEqualTo("e1 gap e3 e4");
    }

    @Test
    void anotherDevicesMoveIsNoGap() {
        assign("host-3");
        assign("host-1");
        report("host-1", "a", "e2");
        for (String host : List.of("host-1", "host-3")) {
            roster.ask(new RosterRequest.AssignDevices(host, List.of("tie"), true));
        }
        rig.runSeconds(2);
        report("host-1", "a", "e3");

        assertThat(heard()).isEqualTo("e1 gap e2 e3");
    }

    @Test
    void aSpareKeepsWhatItTookBeforeItWasAssignedTheDevice() {
        report("host-3", "a", "e2");
        assign("host-3");

        assertThat(heard()).isEqualTo("e1 gap e2");
    }

    @Test
    void aBacklogKeepsItsDeviceAndItsHostUntilThatStops() {
        report("host-1", "nobody", "e2");
        roster.ask(new RosterRequest.Drain(List.of("host-1"), true));
        RosterRequest.RemoveHosts remove = new RosterRequest.RemoveHosts(List.of("host-1"));

        assertThatThrownBy(() -> assign("host-3")).hasMessageContaining("still wait in the spool of host-1");
        assertThatThrownBy(() -> roster.ask(remove)).hasMessageContaining("still wait in the spool of host-1");
        rig.machine("host-1").kill();
        rig.runSeconds(2);
        roster.ask(remove);

        assertThat(heard()).isEqualTo("e1 gap");
    }

    @Test
    void aRevokedHostsAgentHearsOfOneGap() {
        roster.ask(new RosterRequest.Revoke(RosterState.revocationOfHost("host-1")));

        assertThat(heard()).isEqualTo("e1 gap");
        assertThat(rig.diary("a")).hasSize(2);
    }
}
