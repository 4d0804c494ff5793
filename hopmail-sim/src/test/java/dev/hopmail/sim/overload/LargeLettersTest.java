package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.world.Capacity;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every depot has large letters for one that cannot commit. It has 2 MiB for mail on the way, and one letter from each is 12. */
final class LargeLettersTest {
    private static final int DEPOTS = 48;
    private static final int MIB = 1 << 20;

    private final Fleet fleet = new Fleet(3, 1, DEPOTS, 1, Capacity.UNLIMITED, 768 * MIB);
    private long arrivedBytes;

    @Test
    void onlyAFewAreOnTheirWayAtATimeAndAllArrive() {
        int depot = fleet.depotOf(fleet.hosts.getLast());
        Team senders = fleet.team("from", DEPOTS - 1, fleet.hosts.subList(0, DEPOTS - 1));
        senders.receivers = fleet.team("to", 1, List.of(fleet.hosts.getLast()));
        senders.rate(0, 20 * DEPOTS).rate(1, 0).rate(3, 2 * DEPOTS).rate(4, 0);
        fleet.start();
        // By now each depot knows where the receiver is.
        fleet.runTo(3);
        senders.payloadBytes = MIB / 4;
        fleet.cluster.network().onHandled((node, _, frame) -> {
            if (frame instanceof Envelope envelope && envelope.body() instanceof Body.Mail mail) {
                arrivedBytes += mail.letter().bytes();
            }
        });
        fleet.stopCommits(depot, 8);
        fleet.runTo(8);

        assertThat(arrivedBytes / MIB).as("MiB that have arrived uncommitted").isBetween(1L, 6L);
        new FlowChecks(fleet).drainsBy(40);
    }
}
