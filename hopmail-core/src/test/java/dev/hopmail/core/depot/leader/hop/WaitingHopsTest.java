package dev.hopmail.core.depot.leader.hop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.depot.leader.hop.WaitingHops.Kind;
import dev.hopmail.core.depot.leader.hop.WaitingHops.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingHopsTest {
    private final WaitingHops<Integer> waiting = new WaitingHops<>();

    private void fill(int from, int to, Reason reason) {
        IntStream.range(from, to).forEach(agent -> waiting.put(agent, reason));
    }

    @Test
    void aTickLooksAtAFewHoweverManyWait() {
        fill(0, 10_000, new Reason(Kind.CREDIT, 5));
        fill(10_000, 20_000, new Reason(Kind.OWN_WORK, 4));
        List<Integer> looks = new ArrayList<>();

        waiting.tick(looks::add);

        assertThat(looks).hasSize(9);
    }

    @Test
    void aQueueLeavesInOrderWhileAnotherIsStuck() {
        fill(0, 1_000, new Reason(Kind.CREDIT, 5));
        fill(1_000, 1_100, new Reason(Kind.CREDIT, 6));
        List<Integer> left = new ArrayList<>();

        waiting.tick(agent -> {
            if (agent >= 1_000) {
                left.add(agent);
                waiting.remove(agent);
            }
        });

        assertThat(left).isEqualTo(IntStream.range(1_000, 1_100).boxed().toList());
    }

    @Test
    void theBackstopReachesEveryHop() {
        fill(0, 80, new Reason(Kind.OWN_WORK, 4));
        List<Integer> looks = new ArrayList<>();

        IntStream.range(0, 10).forEach(_ -> waiting.tick(looks::add));

        assertThat(looks).isEqualTo(IntStream.range(0, 80).boxed().toList());
    }
}
