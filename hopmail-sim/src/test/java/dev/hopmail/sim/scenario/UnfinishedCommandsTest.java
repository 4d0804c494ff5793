package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.sim.world.Network;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A command that a backup has as unfinished may have been sent since. */
class UnfinishedCommandsTest {
    private final Substations grid = new Substations(1, 2);

    private Effect trip(String connector) {
        return Effect.of(connector, "breaker-7", "trip");
    }

    private void restore(Backup backup) {
        grid.outcomes.clear();
        backup.restore();
        grid.runSeconds(20);
    }

    @Test
    void oneWithAnIdIsTriedAgainUnderThatId() {
        grid.failure = AttemptException.notSent("it is down");
        grid.run(turn -> turn.effect(trip(Substations.GATEWAY)));
        grid.runSeconds(1);

        Backup backup = new Backup(grid.cluster);
        grid.cluster.hosts().forEach(host -> host.machine().kill());
        grid.failure = null;
        backup.restore();
        grid.cluster.hosts().forEach(host -> grid.cluster.restart(host.machine()));
        grid.runSeconds(40);

        assertThat(grid.attempts)
                .map(Connector.Command::id)
                .containsOnly(grid.attempts.getFirst().id());
        assertThat(grid.statuses())
                .doesNotContain(Outcome.Status.REFUSED, Outcome.Status.EXPIRED)
                .isNotEmpty();
    }

    @Test
    void oneThatWaitedForADeviceWithoutIdsIsNeverSent() {
        grid.failure = AttemptException.uncertain("no answer");
        for (int commands = 0; commands < 2; commands++) {
            grid.run(turn -> turn.effect(trip(Substations.UNIT).within(Duration.ofHours(8))));
        }
        grid.runSeconds(1);
        String first = grid.outcomes.iterator().next().id();
        Backup backup = new Backup(grid.cluster);
        grid.failure = null;
        grid.await(grid.client.resolveWithPathClear(Substations.CREW, first, false));
        grid.runSeconds(5);
        assertThat(grid.operated).hasSize(1);

        restore(backup);
        grid.await(grid.client.resolveWithPathClear(Substations.CREW, first, true));
        grid.runSeconds(5);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.outcomes).anyMatch(outcome -> outcome.detail().contains("may have acted after the backup"));
    }

    @Test
    void norIsOneThatWasInAParcelAndOnlyAnOperatorCanSayThatNoHostHasIt() {
        Network.Tap stuck = (_, _, frame, _) -> !(frame instanceof ParcelFrame.Piece);
        grid.cluster.network().tap(stuck);
        grid.run(turn -> {
            turn.hop("host-3");
            turn.effect(trip(Substations.UNIT).at("host-3").within(Duration.ofSeconds(50)));
        });
        grid.runSeconds(1);
        Backup backup = new Backup(grid.cluster);
        grid.cluster.network().untap(stuck);
        grid.runSeconds(10);
        assertThat(grid.operated).hasSize(1);

        restore(backup);

        assertThat(grid.operated).hasSize(1);
        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        String id = grid.outcomes.iterator().next().id();
        assertThatThrownBy(() -> grid.await(grid.client.resolve(Substations.CREW, id, false)))
                .hasMessageContaining("before the restore may still send it");
        grid.await(grid.client.resolveWithPathClear(Substations.CREW, id, true));
    }
}
