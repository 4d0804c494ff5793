package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Outcome;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Operators' work on hosts that are metered, and have fallen quiet. */
final class MeteredHostTest extends HeldGrid {
    private static final String HOST = "host-1";

    @BeforeEach
    void meter() {
        grid.cluster.hosts().forEach(SimHost::meter);
        grid.runSeconds(13);
    }

    @Test
    void aHoldIsInForceWithoutWaitingForABeat() {
        var held = holdBriefly(TIE);

        assertThat(held.inForce()).isTrue();
        assertStopped(closeAt(HOST), held.hold().id());
        release(held);
        assertThat(closeAt(HOST).status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void itChangesDistrictAndKeepsItsAgents() {
        int depot = depotOf(farHost());
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.MoveHosts(List.of(HOST), depot)));
        grid.runSeconds(15);
        assertThat(grid.cluster.topology().movingHosts()).isEmpty();
        grid.runSeconds(60);

        assertThat(depotOf(HOST)).isEqualTo(depot);
        assertThat(grid.host()).isEqualTo(HOST);
        assertThat(closeAt(HOST).status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void itIsDrained() {
        grid.await(grid.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of(HOST), true)));
        grid.runSeconds(3);

        assertThat(grid.host()).isNotEqualTo(HOST);
    }

    @Test
    void aHoldThatCameDuringALongCutIsObeyedAfterIt() {
        SimMachine host = grid.cluster.host(HOST).machine();
        List<SimMachine> others =
                grid.cluster.machines().stream().filter(other -> other != host).toList();
        Runnable mend = grid.cluster.network().partition(List.of(host), others, true);
        grid.runSeconds(150);
        var held = hold(TIE);
        mend.run();
        grid.runSeconds(15);

        assertStopped(closeAt(HOST), held.hold().id());
        release(held);
        assertThat(closeAt(HOST).status()).isEqualTo(Outcome.Status.CONFIRMED);
        assertThat(grid.operated).containsExactly("close@host-1");
    }
}
