package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore gives a device back to the host that had it in the cut, which cannot know what others have sent it since. */
class RewiredDevicesTest extends RestoredGrid {
    private static final List<String> DEVICES = List.of(BREAKER.device());

    @BeforeEach
    void register() {
        assignTo("host-1");
    }

    private void assignTo(String host) {
        change(new RosterRequest.AssignDevices(host, DEVICES, true));
    }

    private void lendAndTrip() {
        assignTo("host-2");
        tripAt("host-2");
        assertThat(grid.operated).hasSize(1);
    }

    private void freezeItsHost() {
        grid.cluster.host("host-1").machine().process().pause(60 * World.SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"moved", "moved back", "unassigned first", "servers emptied", "its host frozen"})
    void itIsLockedAtItsHostThoughTheOtherIsUnheard(String how) {
        Backup backup = new Backup(grid.cluster);
        switch (how) {
            case "unassigned first" -> change(new RosterRequest.UnassignDevices(DEVICES));
            case "its host frozen" -> freezeItsHost();
            default -> {}
        }
        lendAndTrip();
        grid.kill("host-2");
        switch (how) {
            case "moved back" -> assignTo("host-1");
            case "servers emptied" -> emptyServers();
            default -> {}
        }
        restore(backup);
        grid.runSeconds(60);
        tripAt("host-1");
        assertThat(grid.operated).hasSize(1);
        assertThat(locked()).containsExactly(HOST);
        assertThatThrownBy(() -> unlock(Target.UNPROVED, true)).hasMessageContaining("host-2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"host-1", "host-2"})
    void theOtherHostsLossKeepsItLockedUntilTheRepeatIsWithheld(String reportsLast) {
        Backup backup = new Backup(grid.cluster);
        lendAndTrip();
        grid.kill(reportsLast);
        restore(backup);
        grid.restart(reportsLast);
        grid.runSeconds(10);

        unlock(Target.UNPROVED, true);
        tripAt("host-1");
        assertThat(grid.operated).hasSize(1);
        resolveAsActed();
        unlock(BREAKER, false);
        tripAgain();
        assertThat(grid.operated).hasSize(2);
    }

    @Test
    void aMoveBeforeTheBackupOrANewDeviceAfterItLocksNothing() {
        lendAndTrip();
        Backup backup = new Backup(grid.cluster);
        change(new RosterRequest.AssignDevices("host-1", List.of("breaker-8"), false));
        restore(backup);
        assertThat(locked()).isEmpty();
    }

    @Test
    void itIsLockedAtAHostThatAnEarlierRestoreTookItFrom() {
        Backup first = new Backup(grid.cluster);
        assignTo("host-2");
        grid.runSeconds(3);
        Backup second = new Backup(grid.cluster);
        restore(first);
        unlock(Target.ALL, true);
        tripAgain();
        assertThat(grid.operated).hasSize(1);

        restore(second);
        tripAt("host-2");
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void aWithheldCommandIsResolvedAsNotActedOnlyOnceTheLostOnesPathIsClear() {
        restore(loseATrip());
        tripAgain();

        String id = grid.inspect().effects().getFirst().id();
        assertThatThrownBy(() -> grid.await(grid.client.resolve(Substations.CREW, id, false)))
                .hasMessageContaining("--path-is-clear");
        grid.await(grid.client.resolveWithPathClear(Substations.CREW, id, false));
        grid.runSeconds(3);

        assertThat(grid.inspect().effects()).isEmpty();
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void aSecondRestoreCountsTheOtherHostsLossOnce() {
        Backup backup = new Backup(grid.cluster);
        lendAndTrip();
        restore(backup);
        restore(new Backup(grid.cluster));

        assertThat(listing().locks())
                .filteredOn(lock -> lock.target().equals(BREAKER))
                .map(Lock::lostCount)
                .containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itIsLockedThoughNeitherItsHostNorAnyServerKnowsOfTheMove(int restores) {
        Backup backup = new Backup(grid.cluster);
        freezeItsHost();
        grid.runSeconds(10);
        lendAndTrip();
        emptyServers();
        for (int i = 0; i < restores; i++) {
            restore(backup);
        }
        grid.runSeconds(60);
        tripAt("host-1");
        assertThat(grid.operated).hasSize(1);
    }
}
