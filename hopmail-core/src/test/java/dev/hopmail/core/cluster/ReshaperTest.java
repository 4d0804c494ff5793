package dev.hopmail.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.ClusterMap.Server;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReshaperTest {
    private static ClusterMap plan(int regions, int serversEach, int sitesEach, int size) {
        List<Machine> machines = new ArrayList<>();
        for (int region = 0; region < regions; region++) {
            for (int i = 0; i < serversEach; i++) {
                String name = "m" + region + "-" + i;
                machines.add(new Machine(name, name, "r" + region, 0, 1, "site-" + i % sitesEach));
            }
            machines.add(new Machine("h" + region, "", "r" + region, serversEach, 0));
        }
        return Planner.across("grid", machines, 7400, Layout.DEFAULT.withGroupSize(size), List.of());
    }

    private static Set<String> all(ClusterMap map) {
        return map.servers().stream().map(Server::name).collect(Collectors.toSet());
    }

    private static ClusterMap reshaped(ClusterMap map, Quorums quorums) {
        ClusterMap wanted = map.with(quorums);
        return wanted.reseated(map.servers(), Reshaper.finished(wanted, all(map)), map.hosts(), List.of());
    }

    private static long load(ClusterMap map, String server) {
        return map.groups().stream().filter(group -> group.runsOn(server)).count();
    }

    private static List<String> leaders(ClusterMap map) {
        return map.groups().stream().map(group -> group.members().getFirst()).toList();
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 6", "3, 6, 3", "3, 5, 6", "5, 3, 4", "5, 6, 4", "4, 4, 3"})
    void aNewSizeKeepsTheSpreadTheLeadersAndAnEvenLoad(int regions, int from, int to) {
        ClusterMap before = plan(regions, 8, 8, from);
        ClusterMap after = reshaped(before, new Quorums(to, List.of()));

        assertThat(after.groups()).allMatch(group -> group.members().size() == to);
        assertThat(Exposure.of(after)).noneMatch(failure -> failure.contains("region"));
        assertThat(leaders(after)).isEqualTo(leaders(before));
        LongSummaryStatistics loads =
                all(after).stream().mapToLong(server -> load(after, server)).summaryStatistics();
        assertThat((double) loads.getMax()).isLessThan(loads.getAverage() + 3);
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "4, 3", "5, 2", "6, 2"})
    void aNearDepotHasItsMajorityAtHomeButAtNoOneSiteAndCanSpreadAgain(int size, int sites) {
        ClusterMap spread = plan(4, 6, sites, size);
        ClusterMap near = Planner.near(spread);
        Topology topology = new Topology(near);

        assertThat(leaders(near)).isEqualTo(leaders(spread));
        for (int depot : topology.depots()) {
            String region = topology.district(depot).getFirst().region();
            List<Server> atHome = topology.members(depot).stream()
                    .map(topology::server)
                    .filter(server -> server.region().equals(region))
                    .toList();
            assertThat(atHome).hasSize(size / 2 + 1);
            assertThat(atHome.stream()
                            .collect(Collectors.groupingBy(Server::site, Collectors.counting()))
                            .values())
                    .allMatch(held -> 2 * held < size);
        }
        assertThat(near.groups())
                .allMatch(group -> group.founders().equals(group.members()))
                .containsAll(spread.groups().stream()
                        .filter(group -> group.kind() != Kind.DEPOT)
                        .toList());
        assertThat(Exposure.of(near)).contains("the loss of region r0, which 5 of 26 groups need");
        assertThat(Exposure.of(reshaped(near, Quorums.AS_PLACED))).isEqualTo(Exposure.of(spread));
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 3", "1, 4, 4", "2, 3, 3", "3, 2, 3", "4, 1, 4", "5, 2, 4"})
    void theDefaultIsFourWhereThatGivesUpNoRegion(int regions, int serversEach, int chosen) {
        assertThat(Planner.safest(size -> plan(regions, serversEach, serversEach, size))
                        .groupSize())
                .isEqualTo(chosen);
    }

    @ParameterizedTest
    @CsvSource({"aabbcc, 0, 0, 3", "aabbc, 0, 1, 3", "aabbcc, 3, 0, 3", "aabcd, 0, 0, 4", "aabcd, 0, 1, 4"})
    void theDefaultInOneRegionOutlastsEachSite(String sites, int homeServers, int spares, int chosen) {
        List<Machine> machines = new ArrayList<>(List.of(new Machine("h", "", "north", 6, 0)));
        for (int i = 0; i < sites.length(); i++) {
            machines.add(new Machine("m" + i, "m" + i, "north", 0, 1, sites.substring(i, i + 1)));
        }
        ClusterMap map = Planner.safest(
                size -> Planner.across("grid", machines, 7400, new Layout(0, size, 0, homeServers, spares), List.of()));

        assertThat(Exposure.of(map)).noneMatch(failure -> failure.contains("site"));
        assertThat(map.groupSize()).isEqualTo(chosen);
    }

    @Test
    void aRestoreAfterTheLossOfANearRegionTakesTheTwoSitesThatAreLeft() {
        ClusterMap map = Planner.near(plan(2, 3, 2, 3));
        List<String> left = List.of("server-0", "server-1", "server-2");

        ClusterMap restored = Reseating.of(map, map, left);

        assertThat(restored.groups()).flatMap(Group::members).hasSameElementsAs(left);
        assertThat(restored.quorums().near()).isEqualTo(map.quorums().near());
    }

    @Test
    void aRegionWithOneSiteGetsNoNearQuorum() {
        assertThatThrownBy(() -> Planner.near(plan(3, 2, 1, 3))).hasMessageContaining("at most 1 to a site");
    }

    @Test
    void noMovePutsANearDepotsMajorityAtOneSite() {
        ClusterMap map = Planner.near(plan(3, 3, 2, 3));
        int id = map.hosts().getFirst().depot();
        Group oneSite = new Group(id, Kind.DEPOT, List.of("server-0", "server-2", "server-3"));

        assertThatThrownBy(() -> Placement.check(map, List.of(oneSite))).hasMessageContaining("one site");
    }

    @Test
    void theFirstServerOfAThirdRegionIsNotGivenEveryGroup() {
        ClusterMap two = plan(2, 10, 10, 3);
        List<Server> servers = Stream.concat(
                        two.servers().stream(), Stream.of(new Server("new", "new:7400", "r2", "new")))
                .toList();
        ClusterMap after = reshaped(two.reseated(servers, two.groups(), two.hosts(), List.of()), Quorums.AS_PLACED);

        assertThat(load(after, "new")).isBetween(6L, 13L);
    }

    @Test
    void unlessGroupsCannotReachTheirSizeWithoutIt() {
        ClusterMap three = plan(3, 3, 3, 6);
        List<Server> servers = Stream.concat(
                        three.servers().stream(), Stream.of(new Server("new", "new:7400", "r3", "new")))
                .toList();
        ClusterMap after =
                reshaped(three.reseated(servers, three.groups(), three.hosts(), List.of()), new Quorums(4, List.of()));

        assertThat(after.groups()).allMatch(group -> group.members().size() == 4 && group.runsOn("new"));
    }

    @Test
    void aRestoreOnTooFewServersStartsSmallerAndGrowsLater() {
        ClusterMap site = plan(3, 2, 2, 6);
        ClusterMap restored = Reseating.of(site, site, List.of("server-0", "server-1", "server-2", "server-3"));

        assertThat(restored.groups()).allMatch(group -> group.members().size() == 4);
        assertThat(Reshaper.finished(restored, all(site)))
                .allMatch(group -> group.members().size() == 6);
    }

    private static ClusterMap withSpare(ClusterMap map, String region) {
        List<Server> servers = Stream.concat(
                        map.servers().stream(), Stream.of(new Server("spare", "spare:7400", region, "spare")))
                .toList();
        return map.reseated(servers, map.groups(), map.hosts(), List.of());
    }

    private static Set<String> allBut(ClusterMap map, String down) {
        return all(map).stream().filter(server -> !server.equals(down)).collect(Collectors.toSet());
    }

    private static long sitesOf(ClusterMap map, Group group) {
        return map.servers().stream()
                .filter(server -> group.members().contains(server.name()))
                .map(server -> server.region() + server.site())
                .distinct()
                .count();
    }

    @Test
    void aQuorumSpreadsByGivingUpTheMemberThatIsDown() {
        ClusterMap wanted = Planner.near(plan(3, 2, 2, 3)).with(Quorums.AS_PLACED);
        int depot = wanted.hosts().getFirst().depot();
        String down = new Topology(wanted).members(depot).getFirst();

        assertThat(Reshaper.finished(wanted, allBut(wanted, down)))
                .filteredOn(group -> group.id() == depot)
                .singleElement()
                .matches(group -> new Placement(wanted).misplaced(depot, group.members()) == 0);
    }

    @Test
    void aDepotThatCannotSpreadIsNamedWithItsObstacle() {
        ClusterMap wanted = Planner.near(plan(3, 2, 2, 3)).with(Quorums.AS_PLACED);
        int depot = wanted.hosts().getFirst().depot();
        String far = new Topology(wanted).members(depot).getLast();

        assertThat(Reshaper.obstacles(wanted, allBut(wanted, far), "r0"::equals))
                .anyMatch(why -> why.startsWith("depot " + depot + " cannot move: " + far + " is not running"));
        assertThat(Reshaper.obstacles(reshaped(wanted, Quorums.AS_PLACED), allBut(wanted, far), _ -> true))
                .isEmpty();
    }

    @Test
    void aNearQuorumLeavesTheSpareAloneIfAnotherServerWillDo() {
        assertThat(load(Planner.near(withSpare(plan(3, 2, 2, 3), "r0")), "spare"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"2, 4, 2", "1, 6, 3"})
    void noGroupIsPlannedWithItsMajorityAtOneSite(int regions, int serversEach, int sitesEach) {
        ClusterMap map = plan(regions, serversEach, sitesEach, 3);

        assertThat(map.groups()).allMatch(group -> sitesOf(map, group) == 3);
    }

    @Test
    void aGroupThatNeedsOneSiteIsNamedAndMovesApart() {
        ClusterMap plan = plan(2, 4, 2, 3);
        List<Group> groups = new ArrayList<>(plan.groups());
        groups.set(1, new Group(1, Kind.HOME, List.of("server-0", "server-2", "server-4")));
        ClusterMap before = plan.reseated(plan.servers(), groups, plan.hosts(), List.of());
        ClusterMap after = reshaped(before, Quorums.AS_PLACED);

        assertThat(after.groups()).allMatch(group -> sitesOf(after, group) == 3);
        assertThat(Exposure.of(before))
                .anyMatch(failure -> failure.startsWith("the loss of site site-0 in r0, which 1 of"));
        assertThat(Exposure.of(after)).noneMatch(failure -> failure.contains("site"));
    }

    @Test
    void exposureNamesWhatEachLayoutCannotSurvive() {
        assertThat(Exposure.of(plan(3, 1, 1, 3)))
                .containsExactly(
                        "2 servers of one group down at once",
                        "a reboot of a server's machine while another is down",
                        "a power cut after which one server does not return");
        assertThat(Exposure.of(plan(1, 4, 4, 4)))
                .containsExactly(
                        "2 servers of one group down at once", "the loss of region r0, which 9 of 9 groups need");
        assertThat(Exposure.of(plan(3, 2, 2, 6)))
                .containsExactly(
                        "3 servers of one group down at once",
                        "a reboot of a server's machine while two others are down");
    }
}
