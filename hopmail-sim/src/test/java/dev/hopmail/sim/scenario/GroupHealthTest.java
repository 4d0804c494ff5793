package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.supervisor.Watchdog;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of a member that its heartbeats do not show, and whom it blames for its own stalls. */
class GroupHealthTest {
    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");
    private SimServer leader = rig.cluster.servers().getFirst();
    private long term;

    @BeforeEach
    void settle() {
        rig.create("a", "host-1");
        rig.runSeconds(15);
        leader = rig.leaderOf(depot);
        term = term();
    }

    private long term() {
        return running(rig.leaderOf(depot)).member().term();
    }

    private SimServer.Running running(SimServer server) {
        return Objects.requireNonNull(server.members().get(depot));
    }

    private SimServer follower() {
        return rig.cluster.servers().stream()
                .filter(server -> !server.equals(leader))
                .findFirst()
                .orElseThrow();
    }

    private List<String> alertsOf(SimServer server) {
        List<String> alerts = new ArrayList<>();
        SimServer.Running running = running(server);
        running.thread()
                .execute(() -> running.member()
                        .account(
                                false,
                                answer -> ((ServerAnswer.MemberStatus) answer)
                                        .alerts()
                                        .forEach(alert -> alerts.add(alert.kind() + " " + alert.subject()))));
        rig.runSeconds(0.1);
        return alerts;
    }

    private Watchdog.Verdict verdictOf(SimServer server) {
        return Objects.requireNonNull(server.verdict());
    }

    @Test
    void aLeaderThatTakesNoNewLinksGivesWayUntilItIsMended() {
        Runnable mend = rig.network.blockNewLinks(leader.machine());
        rig.runSeconds(12);
        assertThat(rig.leaderOf(depot)).isNotEqualTo(leader);
        assertThat(alertsOf(follower()))
                .containsExactly("server-unreachable " + leader.machine().name());

        rig.runSeconds(90);
        assertThat(term()).isEqualTo(term + 1);

        mend.run();
        rig.runSeconds(30);
        assertThat(alertsOf(follower())).isEmpty();
        assertThat(term()).isEqualTo(term + 1);
        rig.runSeconds(50);
        assertThat(rig.leaderOf(depot)).isEqualTo(leader);
    }

    /** Leaves the leader one follower, and has a new client call for the next half minute. */
    private void blockOneOfTwo(boolean theLeader) {
        SimServer other = rig.cluster.servers().stream()
                .filter(server -> !server.equals(leader) && !server.equals(follower()))
                .findAny()
                .orElseThrow();
        other.machine().kill();
        rig.runSeconds(3);
        var _ = rig.network.blockNewLinks((theLeader ? leader : follower()).machine());
        for (int second = 0; second < 30; second += 2) {
            var _ = rig.newClient().sender("ops/" + second).send("a", "hello");
            rig.runSeconds(2);
        }
    }

    @Test
    void soDoesOneWhoseOnlyFollowerTakesTheCallersThatItCannot() {
        blockOneOfTwo(true);

        assertThat(rig.leaderOf(depot)).isEqualTo(follower());
        rig.runSeconds(90);
        assertThat(term()).isEqualTo(term + 1);
    }

    @Test
    void anOnlyFollowerThatCannotDialDeposesNobody() {
        blockOneOfTwo(false);
        rig.runSeconds(90);

        assertThat(term()).isEqualTo(term);
    }

    @Test
    void aLeaderThatWorksThroughACrowdOfCallersStays() {
        SimNode caller = running(follower()).thread();
        String name = leader.machine().name();
        String address =
                Objects.requireNonNull(rig.cluster.topology().server(name)).address();
        rig.network.slowHandshakes(leader.machine(), 10 * World.MILLI);

        // A queue of 8 s, which is kept that long for half a minute.
        for (int second = 0; second < 30; second++) {
            int callers = second == 0 ? 800 : 100;
            caller.execute(
                    () -> IntStream.range(0, callers).forEach(_ -> caller.connect(name, address, Link.SUPERVISOR)));
            rig.runSeconds(1);
        }

        assertThat(term()).isEqualTo(term);
        assertThat(alertsOf(follower())).isEmpty();
    }

    @Test
    void itStaysWhileNoOtherServerIsBetterOff() {
        rig.cluster.servers().forEach(server -> rig.network.blockNewLinks(server.machine()));
        rig.runSeconds(40);

        assertThat(term()).isEqualTo(term);
        assertThat(alertsOf(follower()))
                .contains("server-unreachable " + leader.machine().name());
    }

    @Test
    void aFollowerThatCannotDialDeposesNobody() {
        var _ = rig.network.blockNewLinks(follower().machine());
        rig.runSeconds(40);

        assertThat(term()).isEqualTo(term);
        assertThat(alertsOf(leader))
                .containsExactly("server-unreachable " + follower().machine().name());
    }

    @Test
    void aLeaderThatCannotCommitSaysSoAndStays() {
        assertThat(verdictOf(leader).stalled()).isEmpty();
        rig.onDisksOf(depot, disk -> disk.syncDelay(9 * World.SECOND, 9 * World.SECOND + 1));
        var _ = rig.sender.send("a", "hello");
        rig.runSeconds(6);

        assertThat(alertsOf(leader)).containsExactly("commits-stalled depot " + depot);
        assertThat(verdictOf(leader).stalled()).containsExactly(depot);
        assertThat(term()).isEqualTo(term);

        rig.onDisksOf(depot, disk -> disk.syncDelay(World.MICRO, World.MILLI));
        rig.runSeconds(15);
        assertThat(alertsOf(leader)).isEmpty();
        assertThat(verdictOf(leader).stalled()).isEmpty();
    }

    @Test
    void aStuckLoopIsNamedByItsServerAndByItsFellows() {
        running(leader).thread().stall(15 * World.SECOND);
        rig.runSeconds(12);
        assertThat(verdictOf(leader).stuck()).containsExactly(depot);
        assertThat(alertsOf(follower()))
                .containsExactly("member-stuck " + leader.machine().name());

        rig.runSeconds(5);
        assertThat(verdictOf(leader).stuck()).isEmpty();
        assertThat(alertsOf(follower())).isEmpty();
    }

    @Test
    void theAlertOfAStuckLoopDoesNotFlicker() {
        running(leader).thread().stall(40 * World.SECOND);
        rig.runSeconds(12);

        for (int tenths = 0; tenths < 200; tenths++) {
            assertThat(alertsOf(follower()))
                    .containsExactly("member-stuck " + leader.machine().name());
        }

        leader.machine().cutPower();
        rig.runSeconds(3);
        assertThat(alertsOf(follower())).isEmpty();
    }

    private static void pause(SimServer server, double seconds) {
        Objects.requireNonNull(server.machine().process()).pause((long) (seconds * World.SECOND));
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 3, 3.5, 5, 8, 8.7, 20})
    void aResumedMajorityBlamesNoHost(double seconds) {
        pause(leader, seconds);
        pause(follower(), seconds);
        rig.runSeconds(seconds + 15);

        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
        assertThat(rig.hostOf("a")).isEqualTo("host-1");
    }

    @Test
    void serversThatKeepStallingStillGiveADeadHostUp() {
        rig.machine("host-1").cutPower();
        for (int stalls = 0; stalls < 8; stalls++) {
            rig.cluster.servers().forEach(server -> pause(server, 1.2));
            rig.runSeconds(3);
        }

        assertThat(rig.hostOf("a")).isNotEqualTo("host-1");
    }
}
