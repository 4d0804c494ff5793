package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Outcome;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.sim.check.Ledger;
import dev.hopmail.sim.check.RosterSilences;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's checker tells a silent roster from one that answers. */
class RosterSilencesTest extends HeldGrid {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itSeesASilenceJustWhenAWaitingCommandIsGivenUpForOne(boolean silent) {
        RosterSilences silences = new Ledger(grid.world).silences();
        silences.watch(grid.cluster);
        long began = grid.world.now();
        grid.failure = AttemptException.notSent("no connection");
        var _ = drop(frame -> silent && frame instanceof HoldFrame.Current);
        order(turn -> turn.effect(close("host-1")));

        grid.runSeconds(20);

        assertThat(silences.anySince(began)).isEqualTo(silent);
        assertThat(grid.outcomes.stream().map(Outcome::detail).filter(why -> why.contains("could not be checked")))
                .hasSize(silent ? 1 : 0);
    }
}
