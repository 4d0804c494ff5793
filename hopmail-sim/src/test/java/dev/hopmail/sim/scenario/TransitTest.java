package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Connector;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.StateKey;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogTuning;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.cluster.Software;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** What is copied on its way somewhere is bounded in bytes, and what rests is counted as it is stored. */
class TransitTest {
    private static final int MIB = 1 << 20;
    private static final int BUDGET = 200 * MIB;
    /** An eighth of the budget's three quarters, and the least that any server allows. */
    private static final long MOST_IN_TRANSIT = BUDGET / 8 + 16 * MIB;

    private final Rig rig = new Rig();
    private final Map<Object, Long> underWay = new HashMap<>();
    private final AtomicLong most = new AtomicLong();

    private void shrinkServers() {
        rig.cluster.servers().forEach(server -> shrink(rig, server));
    }

    private static void shrink(Rig rig, SimServer server) {
        server.withoutSpill().memory(BUDGET);
        server.machine().kill();
        rig.cluster.restart(server.machine());
        rig.runSeconds(4);
    }

    private void note(Object copy, long bytes, boolean last) {
        underWay.put(copy, bytes);
        most.accumulateAndGet(
                underWay.values().stream().mapToLong(Long::longValue).sum(), Math::max);
        if (last) {
            underWay.remove(copy);
        }
    }

    @Test
    void aHostThatComesBackIsLoadedAFewAgentsAtATime() {
        shrinkServers();
        rig.on("store", (turn, _) -> {
            turn.stay();
            turn.set(StateKey.bytes("value"), rig.noise(MIB - 100));
        });
        List<String> agents = Rig.numbered("a", 80);
        for (String agent : agents) {
            rig.create(agent, "host-1");
            rig.await(rig.sender.ask(agent, "store"));
        }
        rig.machine("host-1").kill();
        rig.runSeconds(5);
        Map<Long, Long> arrived = new HashMap<>();
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof DepotFrame.Load(long attachment, int whole, var piece)) {
                note(attachment, whole, arrived.merge(attachment, (long) piece.length(), Long::sum) == whole);
            }
            return true;
        });

        rig.cluster.restart(rig.machine("host-1"));
        agents.forEach(agent -> rig.await(rig.sender.ask(agent, "hello")));

        assertThat(most.get()).isBetween(MIB - 100L, MOST_IN_TRANSIT);
    }

    @Test
    void aDrainCountsTheMailThatAgentsCarry() {
        shrinkServers();
        rig.on("write", (turn, _) -> {
            turn.send("absent-" + turn.self(), new byte[3 * MIB / 2]);
            turn.send("missing-" + turn.self(), new byte[3 * MIB / 2]);
        });
        List<String> agents = Rig.numbered("a", 24);
        for (String agent : agents) {
            rig.create(agent, "host-1");
            rig.await(rig.sender.ask(agent, "write"));
        }
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof ParcelFrame.Piece piece && piece.hop() == null && !piece.alone()) {
                most.accumulateAndGet(rig.sum(depot -> depot.parcels()), Math::max);
            }
            return true;
        });

        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-1", "host-2"), true)));
        rig.until(() -> agents.stream().map(rig::hostOf).noneMatch(List.of("host-1", "host-2")::contains));

        assertThat(most.get() * 3 * MIB).isBetween(1L, MOST_IN_TRANSIT);
    }

    @Test
    void hostsSendLargeTurnsAFewAtATime() {
        Rig wide = new Rig(8, 8, Tuning.DEFAULT);
        wide.cluster.servers().forEach(server -> shrink(wide, server));
        byte[] value = new byte[8 * MIB];
        wide.on("store", (turn, _) -> turn.set(StateKey.bytes("value"), wide.noise(value.length)));
        List<String> agents =
                wide.cluster.hosts().stream().map(host -> host.machine().name()).toList();
        agents.forEach(host -> wide.create(host, host));
        countHostsThatSendLargeTurns(wide, agents);

        agents.stream().map(agent -> wide.sender.ask(agent, "store")).toList().forEach(wide::await);

        assertThat(most.get() * 8 * MIB).isBetween(1L, MOST_IN_TRANSIT);
    }

    @Test
    void theDepotsThatOneServerLeadsTakeLargeTurnsOneAtATime() {
        Rig wide = new Rig(6, 1, Tuning.DEFAULT);
        wide.cluster.servers().forEach(server -> server.withoutSpill().memory(120 * MIB));
        wide.cluster.servers().forEach(server -> server.machine().kill());
        wide.cluster.servers().forEach(server -> wide.cluster.restart(server.machine()));
        wide.runSeconds(20);
        byte[] value = new byte[14 * MIB];
        wide.on("store", (turn, _) -> turn.set(StateKey.bytes("value"), wide.noise(value.length)));
        SimServer busy = wide.leaderOf(wide.depotOf("host-1"));
        List<String> agents = wide.cluster.hosts().stream()
                .map(host -> host.machine().name())
                .filter(host -> wide.leaderOf(wide.depotOf(host)).equals(busy))
                .toList();
        agents.forEach(host -> wide.create(host, host));
        countHostsThatSendLargeTurns(wide, agents);

        agents.stream().map(agent -> wide.sender.ask(agent, "store")).toList().forEach(wide::await);

        assertThat(agents).hasSize(2);
        assertThat(most.get()).isOne();
    }

    private void countHostsThatSendLargeTurns(Rig wide, List<String> hosts) {
        wide.network.tap((_, _, _, _) -> {
            most.accumulateAndGet(
                    hosts.stream()
                            .mapToLong(host -> wide.machine(host).process().queuedBytes())
                            .filter(bytes -> bytes > MIB)
                            .count(),
                    Math::max);
            return true;
        });
    }

    @Test
    void readingsWaitForMemory() {
        var meter = new Connector() {
            @Override
            public boolean storesIds() {
                return false;
            }

            @Override
            public CompletableFuture<Result> perform(Command command) {
                throw new UnsupportedOperationException();
            }

            @Override
            public CompletableFuture<Value> read(Command query) {
                return CompletableFuture.completedFuture(Value.of(new byte[3 * MIB]));
            }
        };
        Agent analyst =
                (turn, _) -> Rig.numbered("recorder-", 8).forEach(device -> turn.read(DeviceRead.of("meter", device)));
        World world = new World(1);
        Shape shape = new Shape(
                3, 3, 1, Shape.numberedHosts(1), 1, World.MILLI, 256 << 10, Tuning.DEFAULT, LogTuning.DEFAULT);
        SimCluster cluster = new SimCluster(
                world, shape, new Software(Map.of("Analyst", _ -> analyst), _ -> Map.of("meter", meter)));
        cluster.servers().forEach(server -> server.withoutSpill().memory(40 * MIB));
        cluster.start();
        ClientNode client = cluster.connect(cluster.addClientMachine(), Duration.ofSeconds(30));
        List<String> agents = Rig.numbered("a", 4);
        cluster.network().tap((_, _, frame, _) -> {
            if (frame instanceof DepotFrame.Perform order) {
                var _ = client.pause(order.agent());
            }
            return true;
        });

        agents.forEach(agent -> world.await(client.create(agent, "Analyst", "host-1", "fault"), 30 * World.SECOND));
        world.runFor(15 * World.SECOND);

        long unfinished = agents.stream()
                .mapToLong(agent -> world.await(client.inspect(agent), 30 * World.SECOND)
                        .effects()
                        .size())
                .sum();
        int depot = cluster.founding().depots().getFirst();
        assertThat(unfinished).isZero();
        assertThat(cluster.leader(depot).orElseThrow().service().footprint()).isBetween(8L * MIB, 50L * MIB);
    }

    @Test
    void keysCountAsTheirBytes() {
        rig.on(
                "store",
                (turn, _) -> Rig.numbered("电".repeat(190), 1_000)
                        .forEach(key -> turn.set(StateKey.bytes(key), new byte[1])));
        rig.create("a", "host-1");

        rig.await(rig.sender.ask("a", "store"));

        int depot = rig.depotOf("host-1");
        assertThat(rig.leaderOf(depot).members().get(depot).service().footprint())
                .isGreaterThan(1_000 * 3 * 190);
    }

    @Test
    void oneAgentsWaitingMailStaysWithinTheQuota() {
        WaitsEndTest.limitMemory(rig, BUDGET);
        rig.cluster.servers().forEach(server -> server.quota(80 * MIB));
        rig.on(
                "write",
                (turn, _) -> Rig.numbered("absent-" + turn.get(Rig.COUNT, 0) + "-", 4)
                        .forEach(name -> turn.send(name, new byte[MIB + 1])));
        rig.create("a", "host-1");

        rig.await(rig.client.pause("a"));
        for (int i = 0; i < 26; i++) {
            rig.send("a", "write");
        }
        rig.await(rig.client.resume("a"));
        rig.runSeconds(10);

        assertThat(rig.alerts()).contains("memory-held a");
        assertThat(rig.inspect("a").outbox()).isBetween(60, 100);
        assertThat(rig.cluster.servers()).allMatch(server -> server.spill().usedBytes() <= 80 * MIB);
        rig.await(rig.client.recall("a", null, true));
        rig.until(() -> rig.inspect("a").mailbox() == 0);
    }
}
