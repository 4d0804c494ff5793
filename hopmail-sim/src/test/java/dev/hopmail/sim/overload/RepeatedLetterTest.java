package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.sim.world.World;
import org.junit.jupiter.api.Test;

/** Senders hop, and repeat their letters while the first copies still wait at overloaded hosts. */
class RepeatedLetterTest {
    private final Fleet fleet = new Fleet(3);

    private long count(Counter counter) {
        return fleet.members()
                .mapToLong(running -> running.member().counters().get(counter.name()))
                .sum();
    }

    private long inOutboxes() {
        return fleet.cluster.founding().depots().stream()
                .map(depot -> fleet.cluster
                        .leadingServer(depot)
                        .orElseThrow()
                        .members()
                        .get(depot))
                .mapToLong(leader -> leader.depotStatus().outbox())
                .sum();
    }

    @Test
    void outboxesAreEmptyOnceTheLastMessageIsApplied() {
        fleet.team("t", 600, fleet.hosts).rate(0, 12_000).rate(3, 0).hopNanos = World.SECOND;
        fleet.start();
        fleet.runTo(3);
        long applied;
        do {
            applied = count(Counter.MESSAGES_APPLIED);
            fleet.world.runFor(500 * World.MILLI);
        } while (count(Counter.MESSAGES_APPLIED) > applied);

        assertThat(count(Counter.MESSAGES_DUPLICATE)).isPositive();
        assertThat(inOutboxes()).isZero();
    }
}
