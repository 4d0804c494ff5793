package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Turn;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A new client sends probes, each a lane's opening and one post, just as the cluster fails. The figures in
 * journal/busy-clients.md are for {@code -Drecovery.servers=30 -Drecovery.probes=30000}.
 */
final class ClientRecoveryTest {
    private static final int SERVERS = Integer.getInteger("recovery.servers", 9);
    private static final int PROBES = Integer.getInteger("recovery.probes", 5_000);
    private static final int AGENTS = PROBES / 10;
    private static final long FRAME_NANOS = 10 * World.MICRO;

    private static final class Idle implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {}
    }

    private final World world = new World(1);
    private final SimCluster cluster = start(world);
    private final SimMachine machine = cluster.addClientMachine();
    private final ClientNode client = cluster.connect(machine, Duration.ofMinutes(5));
    private final AtomicLong sent = new AtomicLong();

    @Test
    void aClientThatIsShortOfProcessorTimeSpendsItOnItsCallsAfterABlackout() {
        List<SimMachine> hosts = cluster.hosts().stream()
                .map(SimHost::machine)
                .filter(ClientRecoveryTest::goesDark)
                .toList();
        create(hosts.stream().map(SimMachine::name).toList());
        // A probe is four frames, so they take it 19 s without a single repeat.
        machine.slowProcessor(4.8 * World.SECOND / FRAME_NANOS / PROBES, 1);
        Stream.concat(hosts.stream(), cluster.servers().stream().map(SimServer::machine))
                .filter(ClientRecoveryTest::goesDark)
                .forEach(SimMachine::cutPower);
        announceAnElectionEachSecond();

        assertThat(probe(PROBES)).isLessThan(30 * World.SECOND);
        assertThat((double) sent.get() / PROBES).isLessThan(3);
    }

    /** As congested links between groups do, with no election to tell of it. */
    @Test
    void callsThatAreLostBeyondTheirHomesAreSoonSentAgain() {
        create(cluster.shape().hosts());
        long until = world.now() + World.SECOND;
        AtomicLong passedOn = new AtomicLong();
        cluster.network()
                .tap((_, _, frame, _) -> world.now() > until
                        || !(frame instanceof Envelope envelope && envelope.body() instanceof Body.Query)
                        || passedOn.getAndIncrement() % 10 == 0);

        assertThat(probe(PROBES)).isLessThan(3 * World.SECOND);
    }

    @Test
    void aNewClientFindsTheSuccessorOfAKilledLeader() {
        create(List.of("host-1"));
        cluster.leadingServer(cluster.founding().host("host-1").depot())
                .orElseThrow()
                .machine()
                .kill();

        assertThat(probe(100)).isLessThan(World.SECOND);
    }

    private static SimCluster start(World world) {
        world.limit(new Capacity(FRAME_NANOS, 10));
        Shape shape = new Shape(
                SERVERS,
                3,
                SERVERS / 3,
                Shape.numberedHosts(2 * SERVERS),
                2,
                5 * World.MILLI,
                16 << 20,
                Tuning.DEFAULT,
                LogTuning.DEFAULT);
        SimCluster cluster = new SimCluster(world, shape, new Software(Map.of("Idle", _ -> new Idle()), _ -> Map.of()));
        cluster.start();
        return cluster;
    }

    private static boolean goesDark(SimMachine machine) {
        return machine.region().equals("region-1");
    }

    private void create(List<String> hosts) {
        ClientNode creator = cluster.connect(cluster.addClientMachine(), Duration.ofMinutes(1));
        awaitAll(AGENTS, i -> creator.create("agent-" + i, "Idle", hosts.get(i % hosts.size()), null));
        world.runFor(World.SECOND);
    }

    /** A large cluster under load has about that many. */
    private void announceAnElectionEachSecond() {
        world.after(World.SECOND, () -> {
            int depot = cluster.founding().depots().getFirst();
            for (int home : cluster.founding().homes()) {
                cluster.leader(home)
                        .ifPresent(leader ->
                                leader.thread().execute(() -> leader.service().leaderChanged(depot)));
            }
            announceAnElectionEachSecond();
        });
    }

    /** Returns how long the last took. */
    private long probe(int count) {
        cluster.network().tap((from, _, frame, _) -> {
            sent.addAndGet(from.equals(machine) && frame instanceof CallFrame.Call ? 1 : 0);
            return true;
        });
        long began = world.now();
        List<Long> took = new ArrayList<>();
        awaitAll(
                count,
                i -> client.openLane("ops/" + i / AGENTS, "agent-" + i % AGENTS)
                        .thenCompose(lane -> client.post(lane, 1, Payload.of("probe"), null))
                        .thenRun(() -> took.add(world.now() - began)));
        System.out.printf(
                "%d probes: p50 %d ms, last %d ms, %.2f frames each%n",
                count, took.get(count / 2) / World.MILLI, took.getLast() / World.MILLI, (double) sent.get() / count);
        return took.getLast();
    }

    private void awaitAll(int count, IntFunction<CompletableFuture<?>> call) {
        world.await(
                CompletableFuture.allOf(IntStream.range(0, count).mapToObj(call).toArray(CompletableFuture<?>[]::new)),
                200 * World.SECOND);
    }
}
