package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.REFUSED;
import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.Outcome;
import dev.hopmail.core.hold.HoldFrame;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    @Test
    void silenceIsNotTakenForFreedom() {
        restoreAndLoseTheHost();
        var _ = drop(frame -> frame instanceof HoldFrame.Locks);

        command("breaker-7", 60);

        assertThat(grid.statuses()).containsExactly(UNKNOWN);
    }
}
