package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.fault.RollingUpgrade;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup from before finalising is restored, and what the cluster has kept since must fit that backup's level. */
class OldBackupRightsTest extends GrantedGrid {
    private final Backup backup = new Backup(grid.cluster);

    OldBackupRightsTest() {
        super(cluster -> {
            cluster.machines().forEach(machine -> machine.install(RollingUpgrade.PREVIOUS));
            cluster.hosts().forEach(SimHost::reportRelease);
        });
    }

    @BeforeEach
    void finalise() {
        install(Release.CURRENT);
        change(new RosterRequest.Finalize(Release.CURRENT.newest(), List.of()));
        grid.runSeconds(5);
    }

    private void install(Release release) {
        grid.cluster.machines().stream()
                .filter(machine -> !grid.cluster.clientMachines().contains(machine))
                .forEach(machine -> {
                    machine.kill();
                    machine.install(release);
                    grid.cluster.restart(machine);
                    grid.runSeconds(4);
                });
    }

    private ClusterMap map() {
        return grid.await(grid.client.confirmedTopology()).map();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegionsHoldIsKept(boolean onlyByHosts) {
        grant("user:ana", "hold", near, "");
        HoldStatus held = grid.await(person("ana").hold(new HoldScope(near, "", "tie"), "", "work"));
        assertThat(held.hold().confined()).isTrue();
        if (onlyByHosts) {
            emptyServers();
        }

        restore(backup);
        install(RollingUpgrade.PREVIOUS);

        assertThat(holds())
                .map(status -> status.hold().id())
                .containsExactly(held.hold().id());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void atTheNewLevelAHostHandsItInConfined(boolean hostsRestart) {
        Backup later = new Backup(grid.cluster);
        grant("user:ana", "hold", near, "");
        var _ = grid.await(person("ana").hold(new HoldScope(near, "", "tie"), "", "work"));
        if (hostsRestart) {
            install(Release.CURRENT);
        }
        emptyServers();

        restore(later);

        assertThat(holds()).singleElement().matches(status -> status.hold().confined());
    }

    @Test
    void soIsSignOn() {
        SignOn provider = new SignOn("https://id.example", "grid", "grid", "sub", "groups", "openid", "");
        changePolicy(new RosterRequest.SetSignOn(provider));
        assertThat(map().rules().signOn()).isNotEqualTo(provider);

        restore(backup);
        install(RollingUpgrade.PREVIOUS);
        grant("user:ana", "read", "", "");

        assertThat(map().rules().signOn()).isEqualTo(provider);
    }

    @Test
    void aCommandOfTheReleaseBeforeCanCountEveryChangeOfRights() {
        List.of("read", "send", "hold").forEach(right -> grant("user:ana", right, "", ""));
        int count = grid.await(grid.client.confirmedTopology()).revocations();
        SimMachine old = grid.cluster.addClientMachine();
        old.install(RollingUpgrade.PREVIOUS);

        var read = grid.cluster
                .connect(old, Duration.ofSeconds(10), new Identity(Identity.Role.ADMIN, "ops"))
                .call(ClusterMap.ROSTER, new RosterRequest.ReadMap());

        assertThat(((ServerAnswer.CurrentMap) grid.await(read)).map().revoked()).hasSize(count);
        assertThat(map().revoked()).hasSize(count - 2);
    }

    @Test
    void soCanItsServersAfterTheWayBack() {
        List.of("read", "send", "hold").forEach(right -> grant("user:ana", right, "", ""));

        restore(backup);

        assertThat(map().revoked())
                .hasSize(grid.await(grid.client.confirmedTopology()).revocations());
        assertThat(map().rules().grants()).hasSize(3);
    }

    private void wipe(int... groups) {
        Runnable elect = drop(frame -> frame instanceof LogFrame.Poll);
        List<SimServer> servers = grid.cluster.servers();
        servers.forEach(server -> server.machine().kill());
        for (int group : groups) {
            servers.forEach(server -> server.folder().put(group, new MemoryStorage(1)));
        }
        servers.forEach(server -> grid.cluster.restart(server.machine()));
        grid.cluster.world().after(World.SECOND / 2, elect);
    }

    @Test
    void aSalvageOfTheBackupAloneFitsTheServersNewerMapToItsLevel() {
        SignOn provider = new SignOn("https://id.example", "grid", "grid", "sub", "groups", "openid", "");
        changePolicy(new RosterRequest.SetSignOn(provider));
        change(new RosterRequest.AssignDevices("host-1", List.of("tie"), true));
        change(new RosterRequest.AssignDevices("host-2", List.of("tie"), true));
        grid.runSeconds(3);
        assertThat(map().hosts()).anyMatch(host -> host.lost() != 0);
        wipe(map().groups().stream().mapToInt(ClusterMap.Group::id).toArray());

        Plan plan = backup.salvage();

        assertThat(plan.level()).isEqualTo(RollingUpgrade.PREVIOUS.newest());
        assertThat(plan.map().rules().signOn()).isEqualTo(provider);
        assertThat(plan.map().hosts()).allMatch(host -> host.lost() == 0);
        settle();
        install(RollingUpgrade.PREVIOUS);
        assertThat(map().rules().signOn()).isEqualTo(provider);
    }

    @Test
    void aSalvageOfALostRosterKeepsAllThatTheDepotsLevelHolds() {
        changePolicy(new RosterRequest.SetSignOn(
                new SignOn("https://id.example", "grid", "grid", "sub", "groups", "openid", "")));
        SignOn dated = map().rules().signOn();
        grant("user:ana", "hold", near, "");
        HoldStatus held = grid.await(person("ana").hold(new HoldScope(near, "", "tie"), "", "work"));
        grid.runSeconds(3);
        wipe(ClusterMap.ROSTER);
        grid.runSeconds(3);

        Plan plan = Backup.salvage(grid.cluster);

        assertThat(plan.level()).isEqualTo(Release.CURRENT.newest());
        assertThat(plan.holds())
                .allMatch(Hold::confined)
                .map(Hold::id)
                .containsExactly(held.hold().id());
        assertThat(plan.map().rules().signOn()).isEqualTo(dated);
    }
}
