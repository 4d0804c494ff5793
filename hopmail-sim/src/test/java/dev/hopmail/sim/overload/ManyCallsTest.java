package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One client has tens of thousands of calls at a slow depot, while homes keep hearing of elections in another. */
final class ManyCallsTest {
    private static final int CALLS = 40_000;

    @Test
    void electionsElsewhereDoNotBuryTheDepotInCopies() {
        Fleet fleet = new Fleet(5, 10, 6, 2, Capacity.UNLIMITED);
        Team called = fleet.team("called", 1_000, fleet.hosts.subList(0, 1));
        fleet.start();
        int slow = fleet.depotOf(fleet.hosts.getFirst());
        int other = fleet.depotOf(fleet.hosts.getLast());
        SimMachine machine = fleet.cluster.addClientMachine();
        ClientNode client = fleet.cluster.connect(machine, Duration.ofMinutes(1));
        fleet.world.await(client.status(), World.SECOND);
        AtomicLong sent = new AtomicLong();
        fleet.cluster.network().tap((from, _, frame, _) -> {
            sent.addAndGet(from.equals(machine) && frame instanceof CallFrame.Call ? 1 : 0);
            return true;
        });

        fleet.stopCommits(slow, 4);
        CompletableFuture<?> answers = CompletableFuture.allOf(IntStream.range(0, CALLS)
                .mapToObj(i -> client.openLane("ops/" + i / called.size, called.agent(i % called.size)))
                .toArray(CompletableFuture<?>[]::new));
        for (int i = 0; i < 12; i++) {
            for (int home : fleet.cluster.topology().homes()) {
                SimServer.Running leader = fleet.cluster.leader(home).orElseThrow();
                leader.thread().execute(() -> leader.service().leaderChanged(other));
            }
            fleet.world.runFor(300 * World.MILLI);
        }
        fleet.world.await(answers, 5 * World.SECOND);

        assertThat((double) sent.get() / CALLS).isLessThan(6);
    }
}
