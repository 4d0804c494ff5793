package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.CREW;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.Sender;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.uplink.DepotFrame;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command that may repeat a lost one never says that nothing happened, though its host cannot say that it is locked. */
class UnreachedLocksTest extends HeldGrid {
    private void restoreAndLoseTheHost() {
        restore(loseATrip());
        assertThat(locked()).containsExactly(BREAKER);
        grid.kill("host-1");
        grid.runSeconds(10);
    }

    private void command(String device, int seconds) {
        order(turn -> turn.effect(Effect.at("host-1", GATEWAY, device, "trip").within(Duration.ofSeconds(seconds))));
        grid.runSeconds(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
    void oneForALockedDeviceEndsUnknownAndAnOperatorResolvesIt(int seconds) {
        restoreAndLoseTheHost();

        command("breaker-7", seconds);

        assertThat(grid.statuses()).containsExactly(UNKNOWN);
        resolveAsActed();
        assertThat(grid.statuses()).containsExactly(UNKNOWN, Outcome.Status.CONFIRMED);
    }

    @Test
    void oneForAFreeDeviceIsRefusedAsEverAndNeedsTheRosterOnlyOnce() {
        restoreAndLoseTheHost();
        command("tap", 60);

        var _ = drop(frame -> frame instanceof HoldFrame.Locks);
        command("tap", 60);

        assertThat(grid.statuses()).containsExactly(REFUSED, REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"breaker-7, UNKNOWN", "tap, EXPIRED"})
    void soItIsWithOneThatExpiresOnItsWayToItsHost(String device, Outcome.Status status) {
        restore(loseATrip());
        Runnable letGo = grid.cluster.network().hold(frame -> frame instanceof DepotFrame.Perform);
        int trip = grid.script(
                turn -> turn.effect(Effect.at("host-1", GATEWAY, device, "trip").within(Duration.ofMillis(200))));
        grid.await(grid.client.sender("ops/late").send(CREW, trip));
        grid.runSeconds(0.4);

        letGo.run();
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(status);
    }

    @ParameterizedTest
    @CsvSource({"breaker-7, UNKNOWN", "tap, REFUSED"})
    void andWithOneWhoseRefusalAHopOvertakes(String device, Outcome.Status status) {
        restore(loseATrip());
        order(turn -> turn.hop("host-2"));
        Runnable mend = drop(frame -> frame instanceof HoldFrame.Locks);
        Sender sender = grid.client.sender("ops/stranded");
        grid.await(sender.send(CREW, grid.script(turn -> turn.effect(Effect.at("host-1", GATEWAY, device, "trip")))));
        grid.await(sender.send(CREW, grid.script(turn -> turn.hop("host-1"))));
        grid.runSeconds(1);

        mend.run();
        grid.runSeconds(3);

        assertThat(grid.statuses()).containsExactly(status);
        assertThat(grid.host()).isEqualTo("host-1");
        assertThat(grid.attempts).hasSize(1);
    }

    @Test
    void silenceIsNotTakenForFreedom() {
        restoreAndLoseTheHost();
        var _ = drop(frame -> frame instanceof HoldFrame.Locks);

        command("breaker-7", 60);

        assertThat(grid.statuses()).containsExactly(UNKNOWN);
    }
}
