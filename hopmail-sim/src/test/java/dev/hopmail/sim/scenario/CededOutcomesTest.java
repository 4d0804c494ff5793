package dev.hopmail.sim.scenario;

import static dev.hopmail.api.Outcome.Status.UNKNOWN;
import static dev.hopmail.sim.scenario.Substations.UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A host's new depot gets the unknown outcomes in pages, each once, and all before it serves that host. */
class CededOutcomesTest extends HeldGrid {
    private static final int OUTCOMES = 2_500;

    private final List<Integer> pages = new ArrayList<>();

    @BeforeEach
    void loseManyAnswers() {
        var _ = drop(frame -> frame instanceof HoldFrame.Unknown || frame instanceof ParcelFrame.Piece);
        var _ = drop(frame -> frame instanceof DistrictFrame.Ceded ceded
                && !pages.add(ceded.unknown().size()));
        grid.failure = new IllegalStateException("no answer");
        for (int batch = 0; batch < OUTCOMES; batch += 100) {
            int first = batch;
            grid.run(turn -> IntStream.range(first, first + 100)
                    .forEach(i -> turn.effect(Effect.at("host-1", UNIT, "tie-" + i, "open"))));
        }
        grid.runSeconds(20);
        assertThat(grid.statuses()).hasSize(OUTCOMES).containsOnly(UNKNOWN);
    }

    private long knownAt(int depot) {
        return stateOf(depot).unknownOutcomes.after("").count();
    }

    @Test
    void repeatedClaimsRepeatNone() {
        int heir = depotOf(farHost());

        change(new RosterRequest.MoveHosts(List.of("host-1"), heir));
        grid.runSeconds(5);

        assertThat(knownAt(heir)).isEqualTo(OUTCOMES);
        assertThat(pages).allMatch(size -> size < OUTCOMES / 2);
        assertThat(pages.stream().mapToInt(size -> size).sum()).isLessThan(2 * OUTCOMES);
    }

    @Test
    void aNewLeaderOfEitherDepotMissesNone() {
        int old = depotOf("host-1");
        int heir = depotOf(farHost());
        Runnable mend = drop(frame -> frame instanceof DistrictFrame.Ceded && pages.size() > 1);
        change(new RosterRequest.MoveHosts(List.of("host-1"), heir));
        grid.runSeconds(2);
        assertThat(knownAt(heir)).isBetween(1L, OUTCOMES - 1L);
        assertThat(grid.cluster.host("host-1").ready()).isFalse();

        for (int depot : List.of(old, heir)) {
            SimMachine leader = grid.cluster.leadingServer(depot).orElseThrow().machine();
            leader.kill();
            grid.cluster.restart(leader);
            grid.runSeconds(5);
        }
        mend.run();
        grid.runSeconds(5);

        assertThat(knownAt(heir)).isEqualTo(OUTCOMES);
    }
}
