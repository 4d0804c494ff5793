package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.lock.Claim;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Locks in a cluster that was founded at the last level whose backups name no process. */
class UpgradedLocksTest extends RestoredGrid {
    UpgradedLocksTest() {
        super(cluster -> {
            cluster.machines().forEach(machine -> machine.install(Release.firstOf(Claim.LEVEL - 1)));
            cluster.hosts().forEach(SimHost::reportRelease);
        });
        for (SimMachine machine : grid.cluster.machines()) {
            if (!grid.cluster.clientMachines().contains(machine)) {
                machine.kill();
                machine.install(Release.CURRENT);
                grid.cluster.restart(machine);
                grid.runSeconds(5);
            }
        }
        grid.await(grid.client.move(Substations.CREW, "host-1"));
    }

    private void finalise() {
        change(new RosterRequest.Finalize(Claim.LEVEL, List.of()));
        grid.runSeconds(3);
    }

    @Test
    void itsBackupProvesNoHostAndFinalisingLocksNoneAgain() {
        restore(loseATrip());
        assertThat(locked()).hasSize(6);
        unlock(Target.UNPROVED, true);
        finalise();
        assertThat(locked()).containsExactly(HOST);
        assertThat(listing().restoreOpen()).isTrue();
    }

    @Test
    void anAddedHostIsLockedOnlyUntilTheRestoreIsClosed() {
        restore(new Backup(grid.cluster));
        grid.cluster.startAdded(addHost("host-8"));
        tripAt("host-8");
        resolveAsActed();
        unlock(Target.ALL, true);
        grid.cluster.startAdded(addHost("host-9"));
        tripAt("host-9");
        assertThat(grid.operated).containsExactly("trip@host-9");
    }

    @Test
    void hostsNeedNoNewSessionToBeNamedOnceItIsFinalised() {
        order(RestoredGrid::stepTap);
        finalise();
        restore(loseATrip());
        assertThat(locked()).containsExactly(BREAKER);
    }
}
