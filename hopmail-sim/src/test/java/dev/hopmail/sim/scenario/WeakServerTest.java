package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.call.AuditEntry;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A follower behind a thin line. Of four servers, the first and the last share a region. */
final class WeakServerTest {
    private static final long THIN = 500_000;

    private final Rig rig = new Rig(4, 6, 2, Tuning.DEFAULT);
    private final RosterDesk desk = new RosterDesk(rig);
    private final int depot = rig.depotOf("host-3");
    private int turns;

    private SimServer followerIn(String region) {
        rig.on("arrival", (turn, _) -> turn.setTimer("write", Duration.ofMillis(20)));
        rig.on("timer write", (turn, _) -> {
            turns++;
            turn.set(StateKey.bytes("reading"), new byte[4_000]);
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
}
