package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.api.Outcome;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.uplink.DepotFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A host that returns to many holds is sent only what it lacks, and sends no command until it has them all. */
class ManyHoldsTest extends HeldGrid {
    private List<HoldStatus> holdMany() {
        return IntStream.range(0, 100)
                .mapToObj(i -> grid.client.hold(HoldScope.ofDevice("feeder-" + i), "Ana", "permit 4711"))
                .toList()
                .stream()
                .map(grid::await)
                .toList();
    }

    private Runnable cutOff() {
        Runnable mend = grid.cluster
                .network()
                .partition(List.of(grid.cluster.host("host-1").machine()), grid.cluster.machines(), true);
        grid.runSeconds(10);
        return mend;
    }

    private List<List<Hold>> listsSentAfter(Runnable mend) {
        List<List<Hold>> lists = new ArrayList<>();
        grid.cluster.network().tap((_, _, frame, _) -> {
            if (frame instanceof DepotFrame.HoldsChanged change) {
                lists.add(change.placed());
            } else if (frame instanceof DepotFrame.Keep keep && keep.holds() != null) {
                lists.add(keep.holds());
            }
            return true;
        });
        mend.run();
        grid.runSeconds(10);
        return lists;
    }

    @Test
    void itIsSentOnlyWhatHasChanged() {
        List<HoldStatus> held = holdMany();
        Runnable mend = cutOff();
        release(held.get(7));
        Hold tie = hold(TIE).hold();

        assertThat(listsSentAfter(mend).stream().flatMap(List::stream).map(Hold::id))
                .containsExactly(tie.id());
        release(holds().stream()
                .filter(status -> status.hold().id().equals(tie.id()))
                .findAny()
                .orElseThrow());
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void aLongListComesInPieces() {
        Runnable mend = cutOff();
        holdMany();

        assertThat(listsSentAfter(mend))
                .allMatch(piece -> piece.size() <= 32)
                .flatMap(piece -> piece)
                .hasSize(100);
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
    }

    @Test
    void itTakesNoLeaseWhileSomeAreMissing() {
        Runnable mend = cutOff();
        holdMany();
        var _ = drop(frame -> frame instanceof DepotFrame.HoldsChanged);
        boolean[] began = {false};
        grid.cluster.network().tap((_, _, frame, _) -> {
            began[0] |= frame instanceof DepotFrame.Keep;
            return true;
        });
        mend.run();
        while (!began[0]) {
            grid.runSeconds(0.01);
        }
        grid.nextAttempt = _ -> new CompletableFuture<Connector.Result>();

        grid.run(turn -> {
            turn.hop("host-1");
            turn.effect(close("host-1").withoutDeadline());
        });
        grid.runSeconds(1);

        assertThat(grid.attempts).isEmpty();
    }
}
