package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower behind a thin line. Of four servers, the first and the last share a region. */
final class WeakServerTest {
    private static final long THIN = 500_000;

    private Rig rig = new Rig(4, 6, 2, Tuning.DEFAULT);
    private RosterDesk desk = new RosterDesk(rig);
    private int depot = rig.depotOf("host-3");
    private int turns;

    private SimServer followerIn(String region) {
        rig.on("arrival", (turn, _) -> turn.setTimer("write", Duration.ofMillis(20)));
        rig.on("timer write", (turn, _) -> {
            turns++;
            turn.set(StateKey.bytes("reading"), rig.noise(4_000));
            turn.setTimer("write", Duration.ofMillis(20));
        });
        rig.create("writer", "host-3");
        rig.runSeconds(5);
        return rig.cluster.servers().stream()
                .filter(server -> server.machine().region().equals(region)
                        && server.members().containsKey(depot))
                .findAny()
                .orElseThrow();
    }

    private List<DepotStatus.Alert> alerts() {
        var roster = rig.leaderOf(ClusterMap.ROSTER).members().get(ClusterMap.ROSTER);
        return Objects.requireNonNull(roster.service().rosterStatus()).alerts();
    }

    private List<AuditEntry> moves() {
        return ((ServerAnswer.Audit) desk.ask(new ServerRequest.GetAudit()))
                .entries().stream()
                        .filter(entry -> entry.action().equals("move weak member"))
                        .toList();
    }

    @Test
    void itsVoteMovesToAnotherServerOfItsRegionSoThatTheGroupSurvivesAFailure() {
        SimServer weak = followerIn("region-0");
        rig.network.bandwidth(List.of(weak.machine()), THIN);
        rig.runSeconds(12);

        assertThat(desk.current().members(depot)).doesNotContain(weak.machine().name());
        assertThat(moves()).isNotEmpty().allMatch(move -> move.detail().contains("its line takes"));
        assertThat(alerts()).isEmpty();
        rig.leaderOf(depot).machine().kill();
        rig.runSeconds(2);
        int before = turns;
        rig.runSeconds(10);
        assertThat(turns - before).isGreaterThan(10 * 30);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 12})
    void itLosesEveryMemberAndItsOwnDepotStaysInItsRegion(int servers) {
        rig = new Rig(servers, servers, 1, Tuning.DEFAULT);
        desk = new RosterDesk(rig);
        depot = rig.depotOf("host-3");
        String region = rig.machine("host-3").region().equals("region-1") ? "region-2" : "region-1";
        SimServer weak = followerIn(region);
        String name = weak.machine().name();
        int own = desk.current().depots().stream()
                .filter(each -> desk.current().members(each).getFirst().equals(name))
                .findAny()
                .orElseThrow();
        rig.network.bandwidth(List.of(weak.machine()), THIN);
        rig.runSeconds(50);

        assertThat(desk.current().map().groups())
                .filteredOn(group -> group.runsOn(name))
                .isEmpty();
        assertThat(Objects.requireNonNull(desk.current()
                                .server(desk.current().members(own).getFirst()))
                        .region())
                .isEqualTo(region);
    }

    @Test
    void aVoteDoesNotGoBackWhenItsNewServerIsWeakToo() {
        SimServer weak = followerIn("region-0");
        rig.cluster.servers().stream()
                .filter(server -> server.machine().region().equals("region-0"))
                .forEach(server -> rig.network.bandwidth(List.of(server.machine()), THIN));
        rig.runSeconds(60);
        rig.leaderOf(ClusterMap.ROSTER).machine().kill();
        rig.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> !machine.up())
                .forEach(rig.cluster::restart);
        rig.runSeconds(180);

        assertThat(moves())
                .allMatch(move -> move.subject().equals(weak.machine().name()));
    }

    @Test
    void aRegionsOnlyServerKeepsItsVotesAndRaisesAnAlert() {
        SimServer weak = followerIn("region-2");
        Runnable mend = rig.network.bandwidth(List.of(weak.machine()), THIN);
        rig.runSeconds(15);

        assertThat(moves()).isEmpty();
        assertThat(alerts())
                .singleElement()
                .matches(alert -> alert.kind().equals("weak-server")
                        && alert.subject().equals(weak.machine().name()));
        mend.run();
        rig.runSeconds(10);
        assertThat(alerts()).isEmpty();
    }

    @Test
    void aServerThatRestartsKeepsItsVotes() {
        SimServer server = followerIn("region-0");
        server.machine().kill();
        rig.runSeconds(60);
        rig.network.bandwidth(List.of(server.machine()), 8 * THIN);
        rig.cluster.restart(server.machine());
        rig.runSeconds(90);

        assertThat(moves()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "cut off", "paused"})
    void aServerThatCatchesUpAfterAnOutageKeepsItsVotes(String how) {
        SimServer server = followerIn("region-0");
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("bulk"), rig.noise(900_000)));
        rig.network.bandwidth(List.of(server.machine()), 16 * THIN);
        Runnable mend = () -> {};
        switch (how) {
            case "killed" -> {
                server.machine().kill();
                mend = () -> rig.cluster.restart(server.machine());
            }
            case "cut off" -> mend = rig.isolate(server.machine());
            default -> Objects.requireNonNull(server.machine().process()).pause(20 * World.SECOND);
        }
        for (String agent : Rig.numbered("large", 12)) {
            rig.create(agent, "host-3");
            rig.send(agent, "grow");
        }
        rig.runSeconds(15);
        mend.run();
        rig.runSeconds(60);

        assertThat(moves()).isEmpty();
    }

    @Test
    void aLargeDeployMovesNoVote() {
        followerIn("region-0");
        String follower = desk.current().members(ClusterMap.ROSTER).getLast();
        SimServer narrow = rig.cluster.servers().stream()
                .filter(server -> server.machine().name().equals(follower))
                .findAny()
                .orElseThrow();
        rig.cluster.administrator().addSpare(narrow.machine());
        rig.network.bandwidth(List.of(narrow.machine()), 20 * THIN);
        rig.runSeconds(10);
        byte[] jar = new byte[20 << 20];
        new SplittableRandom(1).nextBytes(jar);
        desk.deploy(jar, Rig.TYPE);
        rig.runSeconds(40);

        assertThat(moves()).isEmpty();
    }

    @Test
    void aGroupThatSpansTwoRegionsIsNotGatheredInOne() {
        rig = new Rig(4, 4, 2, Tuning.DEFAULT);
        desk = new RosterDesk(rig);
        depot = rig.depotOf("host-3");
        rig.runSeconds(5);
        desk.ask(new RosterRequest.RemoveServer("server-3", ""));
        rig.until(() -> desk.current().server("server-3") == null);
        rig.cluster.administrator().addSpare(rig.cluster.servers().getFirst().machine());
        SimServer weak = followerIn("region-1");
        rig.network.bandwidth(List.of(weak.machine()), THIN);
        rig.create("other writer", "host-1");
        rig.runSeconds(40);

        assertThat(moves()).isEmpty();
        assertThat(alerts()).extracting(DepotStatus.Alert::subject).containsExactly("server-2");
    }

    @Test
    void noVoteMovesInAGroupWhoseOtherMemberIsDown() {
        SimServer weak = followerIn("region-0");
        // Only the roster misses it, so the weak server goes on comparing itself with it.
        rig.network.partition(
                List.of(rig.cluster.servers().get(2).machine()),
                List.of(rig.leaderOf(ClusterMap.ROSTER).machine()),
                true);
        rig.network.bandwidth(List.of(weak.machine()), THIN);
        rig.runSeconds(20);

        assertThat(alerts()).extracting(DepotStatus.Alert::kind).contains("weak-server");
        assertThat(moves()).isEmpty();
    }
}
