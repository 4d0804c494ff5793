package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Arrival;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No agent is left to wait for a host that was removed before it got there. */
class RemovedHostTest {
    private final Rig rig = new Rig();

    @Test
    void aStayingAgentThatLandsOnARemovedHostIsDiverted() {
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.on("go", (turn, _) -> turn.hop("host-3"));
        rig.create("keeper", "host-1");
        Runnable land = rig.drop(ParcelFrame.Piece.class::isInstance);
        rig.send("keeper", "go");
        rig.until(() -> rig.sum(DepotStatus::parcels) == 1);
        rig.cluster.administrator().drain(List.of("host-3"), true);
        rig.runSeconds(2);
        rig.machine("host-3").kill();
        new RosterDesk(rig).ask(new RosterRequest.RemoveHosts(List.of("host-3")));
        rig.runSeconds(1);
        land.run();

        rig.send("keeper", "later");

        assertThat(rig.awaitDiary("keeper", 2)).containsExactly("go", "later");
        assertThat(rig.inspect("keeper").trail().getLast().cause()).isEqualTo(Arrival.Cause.DIVERTED);
        assertThat(rig.alerts()).isEmpty();
    }
}
