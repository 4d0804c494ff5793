package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Exposure;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.Administrator;
import dev.hopmail.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole clusters that lose power or a region, or change their groups' shape, while one agent is sent mail. */
class ReshapingTest {
    private final List<String> sent = new ArrayList<>();
    private Rig rig;
    private RosterDesk desk;
    private Administrator administrator;

    private void start(int servers, int groupSize) {
        rig = new Rig(servers, groupSize, 3, 1, Tuning.DEFAULT);
        desk = new RosterDesk(rig);
        administrator = rig.cluster.administrator();
        rig.create("a", "host-1");
        send();
        rig.runSeconds(4);
    }

    @AfterEach
    void everyMessageTookEffectOnceAndInOrder() {
        assertThat(rig.awaitDiary("a", sent.size())).isEqualTo(sent);
    }

    private void send() {
        sent.add("message " + sent.size());
        rig.send("a", sent.getLast());
    }

    private void sendUntil(Predicate<ClusterMap> done) {
        rig.until(() -> {
            send();
            ClusterMap map = desk.current().map();
            return administrator.inShape(map) && done.test(map);
        });
    }

    private List<SimServer> in(String region) {
        return rig.cluster.servers().stream()
                .filter(server -> server.machine().region().equals(region))
                .toList();
    }

    private static boolean needsARegion(ClusterMap map) {
        return Exposure.of(map).stream().anyMatch(failure -> failure.contains("region"));
    }

    private static boolean unused(ClusterMap map, List<SimServer> servers) {
        return servers.stream()
                .allMatch(server -> map.groups().stream()
                        .noneMatch(group -> group.runsOn(server.machine().name())));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void aPowerCutEndsByItselfThoughOneServerNeverReturns(int size) {
        start(size, size);
        SimServer lost = rig.leaderOf(rig.depotOf("host-1"));
        rig.cluster.servers().forEach(server -> server.machine().cutPower());
        rig.cluster.servers().stream()
                .filter(server -> !server.equals(lost))
                .forEach(server -> rig.cluster.restart(server.machine()));

        send();
        rig.create("b", "host-2");
        administrator.replace(lost, () -> {});
        sendUntil(_ -> administrator.idle());
    }

    @ParameterizedTest
    @CsvSource({"3, 4", "3, 6", "6, 3", "4, 3", "5, 6"})
    void aRunningClusterChangesItsSize(int from, int to) {
        start(from, from);
        administrator.resize(to);
        sendUntil(map -> map.groupSize() == to);

        for (ClusterMap.Group group : desk.current().map().groups()) {
            assertThat(rig.leaderOf(group.id())
                            .members()
                            .get(group.id())
                            .member()
                            .logStatus()
                            .voters())
                    .hasSize(to)
                    .hasSameElementsAs(group.members());
        }
    }

    @Test
    void aGrowthWhoseNewcomerHasDiedCanBeTakenBack() {
        start(3, 3);
        administrator.resize(4);
        rig.until(() -> desk.current().map().groups().stream().anyMatch(ClusterMap.Group::moving));
        in("region-3").forEach(server -> server.machine().cutPower());
        rig.runSeconds(10);
        send();

        desk.ask(new RosterRequest.SetGroupSize(3));
        sendUntil(map -> unused(map, in("region-3")));
    }

    @Test
    void groupsCanShrinkAwayFromADeadServer() {
        start(4, 4);
        in("region-0").forEach(server -> server.machine().cutPower());
        rig.runSeconds(10);
        desk.ask(new RosterRequest.SetGroupSize(3));
        sendUntil(map -> unused(map, in("region-0")));

        in("region-1").forEach(server -> server.machine().cutPower());
        send();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void sparesStandInForALostRegionUntilItReturns(int size) {
        start(6, size);
        List<SimServer> lost = loseARegionBesideSpares();
        rig.runSeconds(ClusterMap.DEFAULT_REPLACE_AFTER_SECONDS);
        sendUntil(map -> unused(map, lost));
        survivesAnotherFailure();

        lost.forEach(server -> rig.cluster.restart(server.machine()));
        spreadsOutAndSurvivesTheNextRegionsLoss();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void anOperatorRepairsALostRegionAndANewOneSpreadsTheGroupsAgain(int size) {
        start(6, size);
        List<SimServer> lost = loseARegionBesideSpares();
        rig.runSeconds(10);
        desk.ask(new RosterRequest.RemoveServer(lost.get(0).machine().name(), "server-7"));
        desk.ask(new RosterRequest.RemoveServer(lost.get(1).machine().name(), ""));
        sendUntil(map -> map.servers().size() == 6);
        survivesAnotherFailure();

        administrator.addSpare("region-3");
        administrator.addSpare("region-3");
        spreadsOutAndSurvivesTheNextRegionsLoss();
    }

    private List<SimServer> loseARegionBesideSpares() {
        administrator.addSpare("region-0");
        administrator.addSpare("region-1");
        rig.until(administrator::idle);
        in("region-2").forEach(server -> server.machine().cutPower());
        return in("region-2");
    }

    private void survivesAnotherFailure() {
        assertThat(needsARegion(desk.current().map())).isTrue();
        SimServer leader = rig.leaderOf(rig.depotOf("host-1"));
        leader.machine().cutPower();
        send();
        rig.cluster.restart(leader.machine());
    }

    private void spreadsOutAndSurvivesTheNextRegionsLoss() {
        sendUntil(map -> !needsARegion(map));
        in("region-0").forEach(server -> server.machine().cutPower());
        send();
        rig.create("b", "host-2");
    }

    @Test
    void aNearDepotCommitsWithoutTheOtherRegions() {
        start(6, 3);
        desk.ask(new RosterRequest.SetNear(List.of("region-0"), true));
        sendUntil(ReshapingTest::needsARegion);
        List<SimServer> far = new ArrayList<>(rig.cluster.servers());
        far.removeAll(in("region-0"));
        far.forEach(server -> server.machine().kill());
        send();
        far.forEach(server -> rig.cluster.restart(server.machine()));

        desk.ask(new RosterRequest.SetNear(List.of(), false));
        spreadsOutAndSurvivesTheNextRegionsLoss();
    }
}
