package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.Substations.CREW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.BackupRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The roster's part of a cut ends last. It must have no order that frees a device from a command which the depots' parts lack. */
class OrdersDuringACutTest extends RestoredGrid {
    private boolean sealing;
    private boolean stalled;
    private boolean released;
    private long proposed = -1;

    /** Runs that once the depots' parts have ended, and before the roster's does. */
    private Backup backUpAround(Runnable between) {
        grid.cluster.network().tap((_, _, frame, _) -> {
            if (released
                    || !(frame instanceof CallFrame.Call call
                            && call.request() instanceof BackupRequest.RaiseCut(long cut))) {
                return true;
            }
            proposed = proposed < 0 ? cut : proposed;
            sealing |= cut > proposed;
            stalled |= sealing && cut == 0;
            return !stalled;
        });
        return new Backup(grid.cluster, () -> {
            grid.cluster.world().runUntil(() -> stalled, 10 * World.SECOND);
            assertThat(stalled).isTrue();
            between.run();
            released = true;
        });
    }

    private void queueATrip() {
        grid.await(grid.client.pause(CREW));
        tripAgain();
    }

    private void resume() {
        grid.await(grid.client.resume(CREW));
        grid.runSeconds(3);
    }

    @Test
    void anUnlockIsNotInACutWithoutTheRepeatThatItFollowed() {
        restore(loseATrip());
        queueATrip();

        restore(backUpAround(() -> {
            resume();
            unlock(BREAKER, false);
        }));
        resume();

        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void aRepeatCountsOnlyIfItsTurnIsInTheCut() {
        restore(loseATrip());
        queueATrip();

        restore(backUpAround(this::resume));
        assertThatThrownBy(() -> unlock(BREAKER, false)).hasMessageContaining("has had no repeat");

        resume();
        restore(new Backup(grid.cluster));
        unlock(BREAKER, false);
        assertThat(grid.operated).hasSize(1);
    }

    @Test
    void norAMoveWithoutTheCommandsOfTheFormerHost() {
        List<String> devices = List.of(BREAKER.device());
        change(new RosterRequest.AssignDevices("host-1", devices, false));

        restore(backUpAround(() -> {
            tripAgain();
            change(new RosterRequest.AssignDevices("host-2", devices, true));
        }));

        // Otherwise the trip is lost, and its lock is at a host that no longer has the device.
        assertThat(locked()).doesNotContain(BREAKER);
    }
}
