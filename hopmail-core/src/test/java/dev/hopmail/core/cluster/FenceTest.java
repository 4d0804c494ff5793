package dev.hopmail.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FenceTest {
    private static final ClusterMap.Server OLD = server("old", "m9");
    private static final List<String> SHUTTING_OUT = List.of(Fence.revoking(OLD.name()), Fence.straying(OLD));

    private static ClusterMap.Server server(String name, String machine) {
        return new ClusterMap.Server(name, machine + ":7400", "north", machine);
    }

    private static ClusterMap onMachines(List<String> revoked, String... machines) {
        List<ClusterMap.Server> servers = Stream.of(machines)
                .map(machine -> server("on-" + machine, machine))
                .toList();
        return new ClusterMap("grid", 1, servers, List.of(), List.of(), List.of(), 0)
                .reseated(servers, List.of(), List.of(), revoked);
    }

    @Test
    void theHighestOfSeveralTakeOversCounts() {
        ClusterMap map = onMachines(List.of(Fence.revokingBelow(30), Fence.revokingBelow(200), "server:old"), "m1");

        assertThat(Fence.leastGeneration(map.revokedServers())).isEqualTo(200);
    }

    @Test
    void hostsAndClientsShunWhomARestoreLeavesOut() {
        List<Restore> restores = List.of(new Restore(200, 1, 1, Restore.Source.BACKUP));
        List<String> before =
                Fence.serversToShun(onMachines(List.of(), "m1", "m2").inEra(200, restores));
        List<String> grown =
                Fence.serversToShun(onMachines(List.of(), "m1", "m2", "m3").inEra(200, restores));

        assertThat(Fence.shuns(before, "on-m1", 0)).isFalse();
        assertThat(Fence.shuns(before, "on-m3", 0)).isTrue();
        assertThat(Fence.shuns(before, "on-m3", 200)).isFalse();
        assertThat(Fence.shuns(Stream.concat(before.stream(), grown.stream()).toList(), "on-m3", 0))
                .isFalse();
        assertThat(Fence.serversToShun(onMachines(List.of(), "m1", "m2"))).isEmpty();
    }

    @Test
    void aStrayIsDialledUnlessAServerHasItsAddress() {
        assertThat(Fence.strays(onMachines(SHUTTING_OUT, "m1", "m2")))
                .containsExactly(new Fence.Stray("old", "m9:7400"));
        assertThat(Fence.strays(onMachines(SHUTTING_OUT, "m1", "m9"))).isEmpty();
    }

    @Test
    void neitherADrillNorATrialDialsTheClusterInUse() {
        assertThat(Fence.strays(onMachines(SHUTTING_OUT, "m1", "m2").asDrill(true)))
                .isEmpty();
        assertThat(Fence.strays(onMachines(SHUTTING_OUT, "m1"))).isEmpty();
    }

    /** An admin can revoke any text. */
    @Test
    void entriesThatOnlyLookLikeItsOwnBreakNothing() {
        List<String> parts =
                List.of("server:", "generation<", "stray:", "gone:", "old", " ", ":", "-", "7", "9999999999", "٣");
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5_000; round++) {
            List<String> entries = Stream.generate(() -> random.ints(random.nextInt(6), 0, parts.size())
                            .mapToObj(parts::get)
                            .collect(Collectors.joining()))
                    .limit(20)
                    .toList();
            ClusterMap map = onMachines(entries, "m1", "m2");

            assertThat(Fence.leastGeneration(map.revokedServers())).isNotNegative();
            assertThat(Fence.strays(map)).allMatch(stray -> map.revokedServers().contains(stray.name()));
        }
    }
}
