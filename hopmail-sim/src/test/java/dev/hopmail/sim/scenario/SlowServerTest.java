package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that is up, and so is never given up for dead, but that would hold back whatever it leads. */
final class SlowServerTest {
    private static final long MBIT = 1_000_000;

    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");
    private int turnBytes = 4_000;
    private int turns;

    /** One agent writes about 1.6 Mbit/s of log. */
    @BeforeEach
    void load() {
        rig.on("arrival", (turn, _) -> turn.setTimer("write", Duration.ofMillis(20)));
        rig.on("timer write", (turn, _) -> {
            turns++;
            turn.set(StateKey.bytes("reading"), rig.noise(turnBytes));
            turn.setTimer("write", Duration.ofMillis(20));
        });
        rig.create("writer", "host-1");
        rig.runSeconds(8);
    }

    private List<Integer> ledBy(SimServer server) {
        return rig.cluster.founding().map().groups().stream()
                .map(ClusterMap.Group::id)
                .filter(group -> rig.leaderOf(group).equals(server))
                .toList();
    }

    private long terms() {
        return rig.cluster.founding().map().groups().stream()
                .mapToLong(group -> termOf(group.id()))
                .sum();
    }

    private long termOf(int group) {
        return rig.leaderOf(group).members().get(group).member().term();
    }

    @ParameterizedTest
    @ValueSource(strings = {"depot", "home", "roster"})
    void leadersLeaveALongLineOnceAndComeBackWhenItIsMended(String kind) {
        SimServer slow =
                rig.leaderOf(kind.equals("depot") ? depot : kind.equals("home") ? rig.home() : ClusterMap.ROSTER);
        leavesAndReturns(slow, rig.network.lengthen(slow.machine(), 15 * World.MILLI));
    }

    /** The leader's round trips rise by 28 ms, which counts as slow, and that between the others by 18, which does not. */
    @Test
    void linesThatAllGrowLongerDeposeNobody() {
        SimServer leader = rig.leaderOf(depot);
        long terms = terms();
        for (SimServer server : rig.cluster.servers()) {
            rig.network.lengthen(server.machine(), (server.equals(leader) ? 9_500 : 4_500) * World.MICRO);
        }
        rig.runSeconds(20);
        assertThat(terms()).isEqualTo(terms);
    }

    @Test
    void leadersLeaveAThinLine() {
        SimServer slow = rig.leaderOf(depot);
        leavesAndReturns(slow, rig.network.bandwidth(List.of(slow.machine()), MBIT / 2));
    }

    private void leavesAndReturns(SimServer slow, Runnable mend) {
        List<Integer> its = rig.cluster.founding().map().groups().stream()
                .filter(group ->
                        group.members().getFirst().equals(slow.machine().name()))
                .map(ClusterMap.Group::id)
                .toList();
        rig.runSeconds(5);
        assertThat(ledBy(slow)).isEmpty();
        long terms = terms();
        int before = turns;
        rig.runSeconds(25);
        assertThat(terms()).isEqualTo(terms);
        assertThat(turns - before).isGreaterThan(25 * 30);
        mend.run();
        rig.runSeconds(25);
        assertThat(ledBy(slow)).isEqualTo(its);
    }

    @Test
    void aLeaderLeavesASlowDiskAndComesBack() {
        SimServer slow = rig.leaderOf(depot);
        slow.folder().disks().get(depot).syncDelay(2 * World.SECOND, 2 * World.SECOND);
        int before = turns;
        rig.runSeconds(30);
        assertThat(rig.leaderOf(depot)).isNotSameAs(slow);
        assertThat(termOf(depot)).isEqualTo(2);
        assertThat(turns - before).isGreaterThan(30 * 30);
        slow.folder().mend();
        rig.runSeconds(25);
        assertThat(rig.leaderOf(depot)).isSameAs(slow);
    }

    @Test
    void aLineThatBearsAFollowerAndNotALeaderIsTriedEverMoreSeldom() {
        SimServer slow = rig.leaderOf(depot);
        rig.network.bandwidth(List.of(slow.machine()), 5 * MBIT / 2);
        Set<Long> itsTerms = new HashSet<>();
        for (int tenths = 0; tenths < 3_000; tenths++) {
            rig.runSeconds(0.1);
            Member<?> member = slow.members().get(depot).member();
            if (member.leading()) {
                itsTerms.add(member.term());
            }
        }
        // The first, and a try after each of 10 and 110 s. The next is not due for 310 s.
        assertThat(itsTerms).hasSize(3);
    }

    @Test
    void aLineThatLoadHasFilledDeposesNobody() {
        rig.network.bandwidth(List.of(rig.leaderOf(depot).machine()), 5 * MBIT);
        rig.runSeconds(6);
        long terms = terms();
        turnBytes = 40_000;
        Rig.numbered("more", 10).forEach(agent -> rig.create(agent, "host-1"));
        rig.runSeconds(10);
        turnBytes = 100;
        rig.runSeconds(20);
        assertThat(terms()).isEqualTo(terms);
    }

    @Test
    void aFollowerOnAThinLineIsSentLittleAheadSoThatItsLineStaysUsable() {
        SimServer leader = rig.leaderOf(depot);
        SimServer slow = rig.cluster.servers().stream()
                .filter(server -> !server.equals(leader))
                .findFirst()
                .orElseThrow();
        rig.network.bandwidth(List.of(slow.machine()), MBIT / 2);
        rig.runSeconds(5);
        LongSummaryStatistics pingMillis = new LongSummaryStatistics();
        rig.network.tap((_, to, frame, _) -> {
            if (to.equals(slow.machine()) && frame instanceof RosterFrame.Pong pong) {
                pingMillis.accept((slow.members().get(depot).thread().nanos() - pong.sentAt()) / World.MILLI);
            }
            return true;
        });
        int before = turns;
        rig.runSeconds(40);
        assertThat(turns - before).isGreaterThan(40 * 30);
        assertThat(pingMillis.getCount()).isGreaterThan(300);
        assertThat(pingMillis.getMax()).isLessThan(1_000);
    }
}
