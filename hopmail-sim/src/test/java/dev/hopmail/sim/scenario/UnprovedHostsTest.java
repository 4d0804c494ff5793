package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Outcome.Status;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, whatever no living process vouches for is locked, however little evidence of a lost command is left. */
class UnprovedHostsTest extends RestoredGrid {
    private static final List<String> DEVICES = List.of("breaker-7");

    private void assertRepeatIsWithheldAt(String host) {
        int before = grid.operated.size();
        grid.outcomes.clear();
        tripAt(host);
        assertThat(grid.operated).hasSize(before);
        assertThat(grid.statuses()).containsExactly(Status.UNKNOWN);
        resolveAsActed();
    }

    private void rewire() {
        change(new RosterRequest.AssignDevices("host-2", DEVICES, true));
    }

    private void removeHost() {
        change(new RosterRequest.Drain(List.of("host-1"), true));
        grid.runSeconds(3);
        change(new RosterRequest.RemoveHosts(List.of("host-1")));
        // A restore refuses while a revocation is still spreading.
        grid.runSeconds(1);
    }

    @Test
    void aHostWhoseDiskMissedACommandAndLooksWhole() {
        Backup backup = new Backup(grid.cluster);
        disk().readOnly(true);
        tripAgain();
        restartHost(() -> {
            disk().readOnly(false);
            restore(backup);
        });
        assertRepeatIsWithheldAt("host-1");
    }

    @Test
    void aHostOnAnOlderCopyOfItsFolder() {
        Runnable putBack = disk().image();
        Backup backup = loseATrip();
        restartHost(putBack);
        restore(backup);
        assertRepeatIsWithheldAt("host-1");
    }

    @Test
    void anEmptiedHostThatJoinedEmptiedServers() {
        Backup backup = loseATrip();
        restartHost(() -> {
            grid.cluster.host("host-1").loseDisk();
            grid.cluster.hosts().forEach(host -> host.seen().clear());
            emptyServers();
        });
        restore(backup);
        assertRepeatIsWithheldAt("host-1");
    }

    @Test
    void aLaterHostThatIsAddedAgainWithAnEmptyFolder() {
        Backup backup = new Backup(grid.cluster);
        SimHost later = grid.cluster.startAdded(addHost("host-9"));
        tripAt("host-9");
        grid.kill("host-9");
        later.loseDisk();
        restore(backup);
        addHost("host-9");
        assertThatThrownBy(() -> unlock(Target.UNPROVED, true)).hasMessageContaining("Start or remove host-9");
        grid.restart("host-9");
        assertRepeatIsWithheldAt("host-9");
    }

    @Test
    void aProcessWhoseNameAnotherHasHadMeanwhile() {
        Backup backup = new Backup(grid.cluster);
        grid.cluster.host("host-1").machine().process().pause(40 * World.SECOND);
        SimHost namesake = grid.cluster.host("host-1").duplicate();
        grid.runSeconds(20);
        tripAt("host-1");
        assertThat(grid.operated).hasSize(1);
        namesake.machine().kill();
        grid.runSeconds(30);
        restore(backup);
        assertRepeatIsWithheldAt("host-1");
    }

    @Test
    void aSharedConnectorThatOnlyANewHostNames() {
        grid.shared = true;
        restartHost(() -> {});
        Backup backup = loseATrip();
        List<String> old =
                grid.cluster.hosts().stream().map(host -> host.machine().name()).toList();
        old.forEach(grid::kill);
        restore(backup);
        ClusterMap.Host added = addHost("host-9");
        change(new RosterRequest.Drain(old, true));
        change(new RosterRequest.RemoveHosts(old));
        grid.cluster.startAdded(added);
        grid.runSeconds(5);
        assertThat(locked()).contains(Target.shared(GATEWAY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aConnectorThatIsMadeLocal(boolean beforeTheRestore) {
        restartHost(() -> grid.shared = true);
        grid.await(grid.client.move(CREW, "host-1"));
        Backup backup = loseATrip();
        if (beforeTheRestore) {
            restartHost(() -> grid.shared = false);
        }
        restore(backup);
        restartHost(() -> grid.shared = false);
        assertRepeatIsWithheldAt("host-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateHostsLossOnASharedConnectorIsListed(boolean unlockedByName) {
        grid.shared = true;
        grid.cluster.hosts().forEach(host -> host.machine().kill());
        grid.cluster.hosts().forEach(host -> grid.restart(host.machine().name()));
        grid.runSeconds(5);
        Backup backup = loseATrip();
        grid.kill("host-1");
        restore(backup);

        assertThatThrownBy(() -> unlock(Target.UNPROVED, true)).hasMessageContaining("host-1");
        if (unlockedByName) {
            unlock(Target.shared(GATEWAY), true);
        }
        grid.restart("host-1");
        grid.runSeconds(10);

        Target expected = unlockedByName ? Target.wholeHost("host-1") : Target.shared(GATEWAY);
        assertThatThrownBy(() -> unlock(expected, false)).hasMessageContaining("1 command was lost");
    }

    @Test
    void aLockedDeviceWhoseConnectorIsMadeShared() {
        restore(loseATrip());
        restartHost(() -> grid.shared = true);
        assertRepeatIsWithheldAt("host-1");
        unlock(Target.shared(GATEWAY), true);
        assertRepeatIsWithheldAt("host-1");
        unlock(BREAKER, false);
        tripAgain();
        assertThat(grid.operated).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"runs", "is off", "was removed before", "is removed unheard", "is removed locked"})
    void aDeviceIsNotRewiredFromUnderItsLock(String itsHost) {
        change(new RosterRequest.AssignDevices("host-1", DEVICES, false));
        Backup backup = loseATrip();
        switch (itsHost) {
            case "is off", "is removed unheard" -> grid.kill("host-1");
            case "was removed before" -> removeHost();
            case "is removed locked" -> restartHost(grid.cluster.host("host-1")::loseDisk);
            default -> {}
        }
        restore(backup);
        if (itsHost.startsWith("is removed")) {
            assertThatThrownBy(() -> change(new RosterRequest.UnassignDevices(DEVICES)))
                    .hasMessageContaining("restore");
            removeHost();
        }
        assertThatThrownBy(this::rewire).hasMessageContainingAll("host-1", "restore");

        if (itsHost.equals("is off")) {
            restartHost(() -> {});
        }
        assertThat(locked()).contains(itsHost.equals("runs") ? BREAKER : HOST);
        unlock(HOST, true);
        rewire();
    }

    @Test
    void writingOffTheUnprovedLeavesKnownLossesAndTheRestoreOpen() {
        Backup backup = loseATrip();
        grid.cluster.hosts().forEach(host -> host.machine().kill());
        grid.cluster.hosts().forEach(host -> grid.cluster.restart(host.machine()));
        restore(backup);
        assertThat(locked()).hasSize(7).startsWith(BREAKER);
        assertThatThrownBy(() -> unlock(Target.UNPROVED, false)).hasMessageContaining("--write-off");
        unlock(Target.UNPROVED, true);
        assertThat(locked()).containsExactly(BREAKER);
        assertRepeatIsWithheldAt("host-1");
        unlock(Target.ALL, false);
        assertThat(listing().restoreOpen()).isTrue();

        unlock(Target.ALL, true);
        assertThat(listing().restoreOpen()).isFalse();
        restartHost(() -> grid.shared = true);
        tripAt("host-1");
        assertThat(grid.operated).hasSize(2);
        assertThat(locked()).isEmpty();
    }
}
