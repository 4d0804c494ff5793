package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.HoldScope;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.restore.Losses;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.state.RosterState;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The register is lost with the roster, so a hold on a place must keep any device that may have been there. */
class LostRegisterTest extends HeldGrid {
    private void assign(String host, String device) {
        change(new RosterRequest.AssignDevices(host, List.of(device), true));
    }

    /** With the tie at host-2, which is held by that scope and switched off. */
    private Losses salvageWithoutRoster(HoldScope scope) {
        assign("host-2", "tie");
        hold(scope);
        grid.kill("host-2");
        Runnable elect = drop(frame -> frame instanceof LogFrame.Poll);
        List<SimServer> servers = grid.cluster.servers();
        servers.forEach(server -> server.machine().kill());
        servers.forEach(server -> server.folder().put(ClusterMap.ROSTER, new MemoryStorage(1)));
        servers.forEach(server -> grid.cluster.restart(server.machine()));
        grid.cluster.world().after(World.SECOND / 2, elect);
        Losses losses = Backup.salvage(grid.cluster).losses();
        settle();
        return losses;
    }

    private HoldScope region() {
        return HoldScope.ofRegion(grid.cluster.topology().regionOfHost("host-2"));
    }

    @Test
    void aHeldHostKeepsItsDevicesUntilTheRegisterSaysWhichTheyAre() {
        assertThat(salvageWithoutRoster(HoldScope.ofHost("host-2")).register()).isTrue();

        assertThatThrownBy(() -> assign("host-1", "tie")).hasMessageContaining("which devices host-2 has");
        assign("host-2", "tie");
        assign("host-1", "tap");
    }

    @Test
    void itStillKeepsThemWhenALaterBackupIsRestored() {
        var _ = salvageWithoutRoster(HoldScope.ofHost("host-2"));

        restore(new Backup(grid.cluster));

        assertThatThrownBy(() -> assign("host-1", "tie")).hasMessageContaining("which devices host-2 has");
        assign("host-2", "tie");
        assign("host-1", "tap");
    }

    @Test
    void aHoldOnItsRegionStopsItsRemovalAndOutlastsItsRevocation() {
        var _ = salvageWithoutRoster(region());
        change(new RosterRequest.Drain(List.of("host-2"), true));

        assertThatThrownBy(() -> change(new RosterRequest.RemoveHosts(List.of("host-2"))))
                .hasMessageContaining("which devices host-2 has");
        grid.await(
                grid.client.call(ClusterMap.ROSTER, new RosterRequest.Revoke(RosterState.revocationOfHost("host-2"))));
        assertThat(holds()).anyMatch(status -> status.hold().scope().equals(HoldScope.ofHost("host-2")));
    }

    @Test
    void aDeviceThatIsHeldByNameGoesAnywhere() {
        var _ = salvageWithoutRoster(HoldScope.ofHost("host-2"));
        hold(TIE);

        assign("host-1", "tie");
    }
}
