package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Homes pass calls on to depots' leaders that have just been killed. The callers wait little longer than the elections take. */
class QuickElectionTest {
    private static final int AGENTS = 3_000;

    /** With more hosts, the server leads several depots, whose elections end at different times. */
    @ParameterizedTest
    @CsvSource({"6, 5", "6, 15", "6, 30", "18, 5", "18, 15", "18, 30"})
    void lostCallsAreRepeatedOnceTheirDepotsLead(int hosts, int syncMillis) {
        Fleet fleet = new Fleet(3, hosts, Capacity.UNLIMITED);
        Team all = fleet.team("all", AGENTS, fleet.hosts).rate(0, 200).rate(10, 0);
        fleet.start();
        ClientNode client = fleet.cluster.connect(fleet.cluster.addClientMachine(), Duration.ofMinutes(1));
        fleet.world.await(client.topology(), World.SECOND);
        fleet.cluster.servers().stream()
                .flatMap(each -> each.folder().disks().values().stream())
                .forEach(disk -> disk.syncDelay(World.MILLI, syncMillis * World.MILLI));
        fleet.runTo(1);

        SimServer server = fleet.cluster.servers().get(1);
        long killedAt = fleet.now();
        CompletableFuture<Void> lanes = CompletableFuture.allOf(IntStream.range(0, AGENTS)
                .mapToObj(i -> client.openLane("ops/probe", all.agent(i)))
                .toArray(CompletableFuture<?>[]::new));
        // A large process has stopped some time before its sockets close.
        Objects.requireNonNull(server.machine().process()).pause(World.SECOND);
        fleet.world.runFor(19 * World.MILLI);
        server.machine().kill();
        fleet.world.await(lanes, 20 * World.SECOND);

        assertThat((fleet.now() - killedAt) / World.MILLI).isLessThan(200);
    }
}
