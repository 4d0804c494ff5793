package dev.hopmail.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GoodputTest {
    private final List<Goodput.Sample> series = new ArrayList<>();

    private void run(int seconds, long due, long applied) {
        for (int i = 0; i < seconds; i++) {
            long backlog = series.isEmpty() ? 0 : series.getLast().backlog();
            series.add(new Goodput.Sample(series.size(), applied, backlog + due - applied));
        }
    }

    @Test
    void aCollapseShowsInThePhaseWhereItHappens() {
        run(5, 100, 100);
        run(6, 2_000, 1_000);
        run(5, 2_000, 400);
        run(10, 0, 10);

        Goodput goodput = Goodput.of(series);

        assertThat(goodput.peak()).isEqualTo(1_000);
        assertThat(goodput.deepestBacklog()).isEqualTo(14_000);
        assertThat(goodput.overloaded()).isEqualTo(new Goodput.Phase(10, 700, 400));
        assertThat(goodput.draining()).isEqualTo(new Goodput.Phase(10, 10, 10));
    }

    @Test
    void secondsWithoutEnoughWorkCountInNeitherPhase() {
        run(5, 1_900, 1_000);
        run(4, 0, 1_000);
        run(1, 0, 500);
        run(5, 0, 0);

        Goodput goodput = Goodput.of(series);

        assertThat(goodput.overloaded()).isEqualTo(new Goodput.Phase(4, 1_000, 1_000));
        assertThat(goodput.draining()).isEqualTo(new Goodput.Phase(4, 1_000, 1_000));
    }
}
