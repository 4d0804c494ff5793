package dev.hopmail.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
    private static ClusterMap local(List<Integer> regions, int servers, Layout layout) {
        List<String> addresses = IntStream.range(0, servers)
                .mapToObj(i -> "127.0.0.1:" + (7400 + 2 * i))
                .toList();
        return Planner.local(regions, addresses, layout, List.of());
    }

    private static ClusterMap across(List<Machine> machines, Layout layout) {
        return Planner.across("grid", machines, 7400, layout, List.of());
    }

    /** Each region has that many machines with one server, and that many with 50 hosts. */
    private static List<Machine> fleet(int regions, int serverMachines, int hostMachines) {
        List<Machine> machines = new ArrayList<>();
        for (int region = 0; region < regions; region++) {
            for (int i = 0; i < serverMachines + hostMachines; i++) {
                String name = "m" + region + "-" + i;
                boolean server = i < serverMachines;
                machines.add(new Machine(name, name, "r" + region, server ? 0 : 50, server ? 1 : 0));
            }
        }
        return machines;
    }

    private static List<Integer> districtSizes(ClusterMap map) {
        Topology topology = new Topology(map);
        return topology.depots().stream()
                .map(depot -> topology.district(depot).size())
                .toList();
    }

    private static Set<String> serversOf(ClusterMap map, Kind kind) {
        return map.groups().stream()
                .filter(group -> group.kind() == kind)
                .flatMap(group -> group.members().stream())
                .collect(Collectors.toSet());
    }

    @Test
    void districtsFollowRegionsAndAreThreeAtLeast() {
        assertThat(districtSizes(local(List.of(6), 3, Layout.DEFAULT))).containsExactly(2, 2, 2);
        assertThat(districtSizes(local(List.of(1, 9), 3, Layout.DEFAULT))).containsExactly(1, 5, 4);
        assertThat(districtSizes(local(List.of(2), 3, Layout.DEFAULT))).containsExactly(1, 1);
        assertThat(districtSizes(local(List.of(2, 2, 2, 251), 3, Layout.DEFAULT)))
                .containsExactly(2, 2, 2, 84, 84, 83);
        assertThat(districtSizes(local(List.of(2, 2), 3, Layout.DEFAULT.withDistrictSize(1))))
                .containsExactly(1, 1, 1, 1);
        assertThat(districtSizes(local(List.of(6), 3, Layout.DEFAULT.withDistrictSize(6))))
                .containsExactly(6);
    }

    private static Map<String, Long> hostsLed(ClusterMap map) {
        Topology topology = new Topology(map);
        return map.hosts().stream()
                .collect(Collectors.groupingBy(
                        host -> topology.members(host.depot()).getFirst(), Collectors.counting()));
    }

    /** Each pair of servers, once for each of those groups that has both. */
    private static List<Set<String>> pairs(ClusterMap map, Set<Kind> kinds) {
        return map.groups().stream()
                .filter(group -> kinds.contains(group.kind()))
                .map(Group::members)
                .flatMap(m ->
                        Stream.of(Set.of(m.get(0), m.get(1)), Set.of(m.get(0), m.get(2)), Set.of(m.get(1), m.get(2))))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"5, 20, 4", "8, 20, 6", "40, 80, 28"})
    void aLargeClusterKeepsThreeServersInTenFree(int serverMachines, int hostMachines, int leaders) {
        ClusterMap map = across(fleet(5, serverMachines, hostMachines), Layout.DEFAULT);
        Topology topology = new Topology(map);
        Set<String> leading = hostsLed(map).keySet();

        assertThat(districtSizes(map)).hasSize(5 * leaders);
        assertThat(leading).hasSize(5 * leaders);
        assertThat(map.hosts().subList(10, 10 + leaders))
                .extracting(ClusterMap.Host::depot)
                .doesNotHaveDuplicates();
        assertThat(pairs(map, Set.of(Kind.DEPOT))).doesNotHaveDuplicates();
        assertThat(topology.homes())
                .hasSize(serverMachines)
                .flatMap(home -> topology.members(home).subList(0, 2))
                .noneMatch(leading::contains);
        assertThat(topology.depots())
                .noneMatch(depot -> leading.contains(topology.members(depot).get(1)));
        assertThat(topology.depots())
                .as("the heirs of one region's depots")
                .map(depot -> List.of(
                        topology.regionOf(depot), topology.members(depot).get(1)))
                .doesNotHaveDuplicates();
    }

    @Test
    void inASmallClusterEveryServerLeadsOneDistrictAndNeighboursShareNone() {
        int serverMachines = 3;
        int hostMachines = 4;
        ClusterMap map = across(fleet(5, serverMachines, hostMachines), Layout.DEFAULT);

        assertThat(districtSizes(map)).hasSize(5 * serverMachines);
        assertThat(hostsLed(map)).hasSize(5 * serverMachines);
        assertThat(map.hosts().subList(10, 10 + serverMachines))
                .extracting(ClusterMap.Host::depot)
                .doesNotHaveDuplicates();
        assertThat(pairs(map, Set.of(Kind.DEPOT))).doesNotHaveDuplicates();
        assertThat(map.groups().stream()
                        .filter(group -> group.kind() == Kind.DEPOT)
                        .flatMap(group -> group.members().stream())
                        .collect(Collectors.groupingBy(name -> name, Collectors.counting()))
                        .values())
                .containsOnly(3L);
    }

    @Test
    void regionsWithoutServersAreSharedEvenly() {
        ClusterMap map = local(List.of(200, 200, 200, 200, 200), 3, Layout.DEFAULT);

        assertThat(hostsLed(map).values()).hasSize(3).allMatch(hosts -> hosts >= 332 && hosts <= 334);
    }

    @Test
    void noTwoOfSevenServersShareTwoDepots() {
        assertThat(pairs(local(List.of(1, 1, 1, 1, 1, 1), 10, new Layout(0, 3, 0, 3, 0)), Set.of(Kind.DEPOT)))
                .hasSize(18)
                .doesNotHaveDuplicates();
        assertThat(pairs(across(fleet(1, 7, 1), Layout.DEFAULT), Set.of(Kind.DEPOT)))
                .hasSize(21)
                .doesNotHaveDuplicates();
    }

    @Test
    void amongManyServersNoTwoShareTwoGroups() {
        assertThat(pairs(across(fleet(5, 5, 20), Layout.DEFAULT), Set.of(Kind.values())))
                .doesNotHaveDuplicates();
    }

    @Test
    void aFailedServersDepotsFallEvenlyToTheOthers() {
        ClusterMap map = local(List.of(10, 10, 10), 3, Layout.DEFAULT.withDistrictSize(1));
        assertThat(map.groups().stream()
                        .filter(group -> group.kind() == Kind.DEPOT)
                        .collect(Collectors.groupingBy(group -> group.members().subList(0, 2), Collectors.counting()))
                        .values())
                .hasSize(6)
                .containsOnly(5L);
    }

    @Test
    void theFleetIsSpreadEvenlyAndLedFromItsOwnRegions() {
        ClusterMap map = across(fleet(5, 4, 20), Layout.DEFAULT);
        Topology topology = new Topology(map);

        assertThat(map.trial()).isFalse();
        assertThat(districtSizes(map)).hasSize(30).containsOnly(166, 167);
        for (Group group : map.groups()) {
            assertThat(group.members().stream()
                            .map(name -> topology.server(name).region()))
                    .hasSize(3)
                    .doesNotHaveDuplicates();
        }
        for (int depot : topology.depots()) {
            assertThat(topology.server(topology.members(depot).getFirst()).region())
                    .isEqualTo(topology.district(depot).getFirst().region());
        }
        assertThat(hostsLed(map).values()).hasSize(15).allMatch(hosts -> hosts >= 332 && hosts <= 334);
        Map<String, Long> depotsHeld = topology.depots().stream()
                .flatMap(depot -> topology.members(depot).stream())
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
        assertThat(depotsHeld.values()).allMatch(count -> count >= 4 && count <= 7);
    }

    @Test
    void homesCanHaveServersOfTheirOwnAndSparesRunNothing() {
        ClusterMap map = across(fleet(3, 3, 1), new Layout(0, 3, 7, 3, 1));

        assertThat(new Topology(map).homes()).hasSize(7);
        assertThat(serversOf(map, Kind.HOME)).hasSize(3).doesNotContainAnyElementsOf(serversOf(map, Kind.DEPOT));
        assertThat(map.servers().stream()
                        .filter(server -> map.groups().stream().noneMatch(group -> group.runsOn(server.name()))))
                .hasSize(1);
    }

    @Test
    void noRegionHoldsAMajorityOfFive() {
        Topology topology = new Topology(across(fleet(3, 3, 1), Layout.DEFAULT.withGroupSize(5)));

        for (Group group : topology.map().groups()) {
            assertThat(group.members().stream()
                            .collect(Collectors.groupingBy(
                                    name -> topology.server(name).region(), Collectors.counting()))
                            .values())
                    .containsExactlyInAnyOrder(2L, 2L, 1L);
        }
    }

    @Test
    void refusesTwoMembersOnOneMachine() {
        List<Machine> machines = List.of(
                new Machine("a", "a", "r", 0, 2), new Machine("b", "b", "r", 0, 1), new Machine("c", "c", "r", 5, 0));

        assertThatThrownBy(() -> across(machines, Layout.DEFAULT))
                .hasMessageContaining("unsafe placement")
                .hasMessageContaining("on one machine");
    }

    @Test
    void refusesADepotThatAHostsMachineAndAHomesMinorityWouldStop() {
        List<Machine> shared = Stream.of("a", "b", "c")
                .map(name -> new Machine(name, name, "r", 2, 1))
                .toList();
        List<Machine> withHomeServers = Stream.concat(
                        shared.stream(), Stream.of("d", "e", "f").map(name -> new Machine(name, name, "r", 0, 1)))
                .toList();

        assertThatThrownBy(() -> across(shared, Layout.DEFAULT)).hasMessageContaining("which also runs hosts");
        assertThat(serversOf(across(withHomeServers, new Layout(0, 3, 0, 3, 0)), Kind.DEPOT))
                .containsOnly("server-0", "server-1", "server-2");
    }

    @Test
    void refusesTooFewServersAndOddGroups() {
        assertThatThrownBy(() -> local(List.of(3), 4, Layout.DEFAULT.withGroupSize(5)))
                .hasMessageContaining("at least 5 servers");
        assertThatThrownBy(() -> Layout.DEFAULT.withGroupSize(7)).hasMessageContaining("3 to 6");
    }

    @Test
    void aHostsShareOfTheMapDoesNotGrowWithTheFleet() {
        Topology topology = new Topology(across(fleet(5, 40, 200), Layout.DEFAULT));

        assertThat(topology.map().hosts()).hasSize(50_000);
        assertThat(Codec.of(District.class).encode(topology.districtOf("host-49999")))
                .hasSizeLessThan(200);
    }
}
