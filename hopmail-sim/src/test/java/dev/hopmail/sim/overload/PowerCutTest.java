package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How long a cluster waits, for no reason but its own constants, once the power is back. */
class PowerCutTest {
    private static final int AGENTS = 1_500;

    /** Homes have little to replay, so they lead first, and pass calls on to depots that cannot take them yet. */
    @ParameterizedTest
    @CsvSource({"0, 2000", "300, 1300", "500, 1300", "1500, 1300"})
    void callsThatWaitedAreAnsweredSoonAfterTheirDepotsLead(int gapMillis, int mostMillis) {
        Fleet fleet = new Fleet(3);
        Team all = fleet.team("all", AGENTS, fleet.hosts).rate(0, 200).rate(30, 0);
        fleet.start();
        ClientNode client = fleet.cluster.connect(fleet.cluster.addClientMachine(), Duration.ofMinutes(1));
        fleet.world.await(client.topology(), World.SECOND);
        List<SimMachine> machines = Stream.concat(
                        fleet.cluster.servers().stream().map(SimServer::machine),
                        fleet.cluster.hosts().stream().map(SimHost::machine))
                .toList();

        machines.forEach(SimMachine::cutPower);
        CompletableFuture<Void> lanes = CompletableFuture.allOf(IntStream.range(0, 2 * AGENTS)
                .mapToObj(i -> client.openLane("ops/" + i, all.agent(i % AGENTS)))
                .toArray(CompletableFuture<?>[]::new));
        fleet.runTo(3);
        machines.forEach(fleet.cluster::restart);
        List<Integer> depots =
                fleet.hosts.stream().map(fleet::depotOf).distinct().toList();
        depots.forEach(depot -> failDisks(fleet, depot, "not ready"));
        fleet.runTo(6);
        for (int depot : depots) {
            fleet.world.runFor(gapMillis * World.MILLI);
            failDisks(fleet, depot, "");
        }
        long lastReady = fleet.now();
        fleet.world.await(lanes, 20 * World.SECOND);

        // Most cases take over 3 s if homes do not tell their clients to ask again.
        assertThat(fleet.now() - lastReady).isLessThan(mostMillis * World.MILLI);
    }

    private static void failDisks(Fleet fleet, int depot, String fault) {
        fleet.cluster
                .servers()
                .forEach(server -> server.folder().disks().get(depot).fail(fault));
    }
}
