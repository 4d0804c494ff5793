package dev.hopmail.gateway.status;

import dev.hopmail.core.call.BacklogStatus;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.runtime.operate.ClusterStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Made-up statuses of 5,000 hosts and 200,000 agents in 20 districts, at 400,000 messages and 6,600 hops a second.
 * Half of the messages take 10 ms and half 20 ms. Ten hosts are down and one district is draining.
 */
public final class SyntheticFleet {
    private static final int DEPOTS = 20;
    private static final int DISTRICT_HOSTS = 250;
    private static final List<String> REGIONS =
            IntStream.rangeClosed(1, 5).mapToObj(i -> "region-" + i).toList();

    private final Topology topology;

    public SyntheticFleet() {
        List<ClusterMap.Server> servers = IntStream.range(0, DEPOTS)
                .mapToObj(i -> new ClusterMap.Server(
                        "server-" + i, "127.0.0.1:" + (7400 + 2 * i), REGIONS.get(i % 5), "m" + i))
                .toList();
        List<ClusterMap.Group> groups = new ArrayList<>();
        for (int id = 0; id <= DEPOTS + 8; id++) {
            var kind = id == 0 ? ClusterMap.Kind.ROSTER : id <= DEPOTS ? ClusterMap.Kind.DEPOT : ClusterMap.Kind.HOME;
            groups.add(new ClusterMap.Group(
                    id,
                    kind,
                    IntStream.range(id, id + 3)
                            .mapToObj(i -> "server-" + i % DEPOTS)
                            .toList()));
        }
        List<ClusterMap.Host> hosts = new ArrayList<>();
        for (int i = 0; i < DEPOTS * DISTRICT_HOSTS; i++) {
            int depot = 1 + i / DISTRICT_HOSTS;
            hosts.add(new ClusterMap.Host("host-" + i, REGIONS.get((depot - 1) / 4), "edge-" + i, depot, depot == 8));
        }
        topology = new Topology(new ClusterMap("synthetic", 1, servers, groups, hosts, List.of("Patrol"), 0));
    }

    /** The fleet that long after all its members started. */
    public Sample at(double seconds) {
        List<MemberStatus> members = new ArrayList<>();
        for (ClusterMap.Group group : topology.map().groups()) {
            String leader = group.members().getFirst();
            LogStatus log = new LogStatus(
                    1,
                    leader,
                    true,
                    group.members(),
                    false,
                    List.of(),
                    1,
                    9,
                    9,
                    0,
                    "",
                    "",
                    List.of(),
                    List.of(),
                    "",
                    1);
            for (String server : group.members()) {
                boolean busy = server.equals(leader) && group.kind() == ClusterMap.Kind.DEPOT;
                Map<String, Long> counters = busy
                        ? Map.of("MESSAGES_APPLIED", (long) (20_000 * seconds), "HOPS", (long) (330 * seconds))
                        : Map.of();
                DepotStatus depot = busy ? depot(group.id(), seconds) : null;
                members.add(new MemberStatus(group.id(), server, server.equals(leader), log, counters, 10_000, depot));
            }
        }
        return new Sample(
                (long) (seconds * 1e9), topology, members, ClusterStatus.of(topology.map(), members, Set.of()));
    }

    private DepotStatus depot(int id, double seconds) {
        Random random = new Random(id + Math.round(seconds) * DEPOTS);
        List<DepotStatus.HostStatus> hosts = topology.district(id).stream()
                .map(host -> new DepotStatus.HostStatus(
                        host.name(),
                        !host.name().matches(".*[05]77|host-77"),
                        host.draining(),
                        15 + random.nextInt(51),
                        0,
                        0,
                        false,
                        0))
                .toList();
        Histogram micros = new Histogram(2);
        micros.recordValueWithCount(10_000, (long) (10_000 * seconds));
        micros.recordValueWithCount(20_000, (long) (10_000 * seconds));
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        byte[] latency = Arrays.copyOf(buffer.array(), length);
        Map<String, Long> flows =
                REGIONS.stream().collect(Collectors.toMap(region -> region, _ -> (long) (66 * seconds)));
        return new DepotStatus(
                hosts,
                100,
                200,
                BacklogStatus.none(0),
                0,
                0,
                40_000,
                3,
                0,
                List.of(5L, 9L),
                latency,
                flows,
                List.of(),
                List.of());
    }
}
