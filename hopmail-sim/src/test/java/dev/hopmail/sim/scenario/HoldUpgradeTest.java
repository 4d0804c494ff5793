package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Holds begin with level 8. Each test starts with the new release installed, and not finalised. */
class HoldUpgradeTest extends HeldGrid {
    HoldUpgradeTest() {
        super(cluster -> {
            cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS));
            cluster.hosts().forEach(SimHost::reportRelease);
        });
        for (SimMachine machine : grid.cluster.machines()) {
            if (!grid.cluster.clientMachines().contains(machine)) {
                machine.kill();
                machine.install(Release.CURRENT);
                grid.cluster.restart(machine);
                grid.runSeconds(4);
            }
        }
    }

    private void finalise() {
        change(new RosterRequest.Finalize(Release.CURRENT.newest(), List.of()));
        grid.runSeconds(3);
    }

    @Test
    void aHoldIsRefusedUntilTheUpgradeIsFinalised() {
        assertThatThrownBy(() -> hold(TIE)).hasMessageContaining("hopmail upgrade finalize");
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);

        finalise();

        String id = hold(TIE).hold().id();
        assertStopped(closeAt("host-1"), id);
    }

    @Test
    void aRestoreToTheLevelBeforeDropsNoApprovalUnasked() {
        Backup backup = new Backup(grid.cluster);
        finalise();
        change(new RosterRequest.RequireApproval(List.of("tie"), true));
        grid.runSeconds(1);

        assertThatThrownBy(backup::restore).hasMessageContainingAll("tie", "--drop-limits", "Nothing has changed");
    }

    @Test
    void whenAskedItDropsThemAndAHoldStandsInTheirStead() {
        Backup backup = new Backup(grid.cluster);
        finalise();
        change(new RosterRequest.RequireApproval(List.of("tie", "tap"), true));
        HoldStatus held = hold(TIE);

        Plan plan = new SimRestore(grid.cluster).droppingLimits().run(backup.remains());
        Backup.tellClients(grid.cluster, plan);
        settle();
        finalise();
        order(turn -> turn.effect(Effect.at("host-1", Substations.GATEWAY, "tap", "raise")));

        assertThat(plan.map().rules().limitsCommands()).isFalse();
        assertThat(grid.operated).containsExactly("raise@host-1");
        assertStopped(closeAt("host-1"), held.hold().id());

        change(new RosterRequest.RequireApproval(List.of("tie"), true));
        release(held);
        order(turn -> turn.effect(close("host-1")));
        assertThat(grid.await(grid.client.approvals()).requests()).hasSize(1);
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void aGrantWhoseRemovalWasDroppedComesBackOnlyForAdmittedClients() {
        List<RightGrant> grant = RightGrant.of("contractor", List.of("operate"), "", "");
        Backup beforeGrants = new Backup(grid.cluster);
        finalise();
        change(new RosterRequest.GrantRights(grant, true, false));
        Backup withGrant = new Backup(grid.cluster);
        change(new RosterRequest.GrantRights(grant, false, false));
        grid.runSeconds(1);
        restore(beforeGrants);
        finalise();

        ClusterMap restored = withGrant.restore().map();

        assertThat(restored.rules().grants()).isEqualTo(grant);
        assertThat(new Topology(restored).bars(new Identity(Identity.Role.GRANTED, "contractor")))
                .isTrue();
    }

    @Test
    void hostsKeepTheirHoldsThroughARestoreToTheLevelBefore() {
        Backup backup = new Backup(grid.cluster);
        finalise();
        HoldStatus held = hold(TIE);

        restore(backup);
        restartHost(() -> {});
        unlock(Target.ALL, true);
        assertStopped(closeAt("host-1"), held.hold().id());

        finalise();
        assertThat(holds()).singleElement().matches(HoldStatus::inForce);
        release(held);
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
    }
}
