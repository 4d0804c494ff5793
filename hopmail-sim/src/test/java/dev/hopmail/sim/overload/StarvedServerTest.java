package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers are judged against each other. Leaders leave one that is outclassed, once, and otherwise stay. */
class StarvedServerTest {
    private Fleet fleet = new Fleet(3);

    private Team load(double perSecond) {
        return fleet.team("all", 120, fleet.hosts).rate(0, perSecond).rate(1_000, 0);
    }

    private SimServer server(int index) {
        return fleet.cluster.servers().get(index);
    }

    private static Runnable starve(SimServer server, double share) {
        return Objects.requireNonNull(server.machine().process()).starve(share);
    }

    private static List<Integer> ledBy(SimServer server) {
        return server.members().values().stream()
                .filter(running -> running.member().leading())
                .map(running -> running.member().group())
                .toList();
    }

    private List<Integer> preferring(SimServer server) {
        return fleet.cluster.founding().map().groups().stream()
                .filter(group ->
                        group.members().getFirst().equals(server.machine().name()))
                .map(ClusterMap.Group::id)
                .toList();
    }

    private long termOf(int group) {
        return fleet.cluster.leader(group).orElseThrow().member().term();
    }

    @ParameterizedTest
    @CsvSource({"0, 0.7", "1, 0.7", "2, 0.7", "0, 0.92", "1, 0.92", "2, 0.92"})
    void leadersLeaveAServerThatWasAlwaysStarvedUntilItIsWell(int index, double share) {
        SimServer starved = server(index);
        Runnable mend = starve(starved, share);
        Team all = load(500);
        fleet.start(8 * World.SECOND);
        assertThat(ledBy(starved)).isEmpty();
        long terms = fleet.terms();

        fleet.runTo(40);
        assertThat(fleet.terms()).isEqualTo(terms);
        assertThat(fleet.traffic.p99(all, 0, 40)).isLessThan(30);
        assertThat(fleet.standings())
                .filteredOn(standing -> !standing.slow().isEmpty())
                .singleElement()
                .matches(standing -> standing.server().equals(starved.machine().name()) && standing.rank() == 3);

        mend.run();
        fleet.runTo(55);
        assertThat(ledBy(starved)).isEqualTo(preferring(starved));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.7, 0.92})
    void leadersLeaveAServerThatIsBadlyStarvedInUnderTwoAndAHalfSeconds(double share) {
        assertThat(ledSoonAfterStarving(share)).isEmpty();
    }

    @Test
    void leadersLeaveAServerThatIsStarvedByFourFifthsAsSoon() {
        assertThat(ledSoonAfterStarving(0.8)).isEmpty();
    }

    private List<Integer> ledSoonAfterStarving(double share) {
        load(500);
        fleet.start();
        starve(server(0), share);

        fleet.cluster.world().runFor(2_400 * World.MILLI);
        return ledBy(server(0));
    }

    @ParameterizedTest
    @ValueSource(ints = {14, 17, 20})
    void aLeaderLeavesALineThatCannotCarryWhatTheOthersDo(int mbit) {
        fleet.cluster.network().bandwidth(List.of(server(0).machine()), mbit * 1_000_000L);
        load(500).payloadBytes = 4_000;
        fleet.start();

        fleet.runTo(12);
        assertThat(ledBy(server(0)))
                .doesNotContainAnyElementsOf(fleet.cluster.founding().depots());
    }

    @Test
    void aServerThatCollapsesWhenItLeadsAgainIsNotSoonTriedOnceMore() {
        load(100);
        fleet.start();
        Runnable mend = starve(server(0), 0.9);
        fleet.runTo(5);
        mend.run();
        int depot = fleet.depotOf("host-1");
        int second = 5;
        while (!ledBy(server(0)).contains(depot) && second < 30) {
            fleet.runTo(++second);
        }
        assertThat(ledBy(server(0))).contains(depot);

        Runnable heal = fleet.cluster
                .network()
                .partition(
                        List.of(server(0).machine()),
                        List.of(server(1).machine(), server(2).machine()),
                        true);
        fleet.runTo(second + 3);
        heal.run();
        fleet.runTo(second + 60);
        assertThat(ledBy(server(0))).doesNotContain(depot);
        fleet.runTo(second + 130);
        assertThat(ledBy(server(0))).contains(depot);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowLineDoesNotHideAmongLinesThatAllLoseAFewPackets(boolean slowFirst) {
        load(150).payloadBytes = 4_000;
        fleet.start();
        int home = fleet.cluster.founding().homes().getFirst();
        SimServer slow = fleet.cluster.leadingServer(home).orElseThrow();
        Runnable slowDown = () -> fleet.cluster.network().lengthen(slow.machine(), 15 * World.MILLI);
        Runnable lose = () -> fleet.cluster
                .servers()
                .forEach(server -> fleet.cluster.network().lose(server.machine(), 0.01));

        (slowFirst ? slowDown : lose).run();
        fleet.runTo(30);
        (slowFirst ? lose : slowDown).run();
        for (int second = 40; second < 70; second++) {
            fleet.runTo(second);
            assertThat(ledBy(slow)).doesNotContain(home);
        }
    }

    /** By the end, both of the others are resting for having been slow twice. */
    @Test
    void aDepotLeavesEachServerAsTheyAreStarvedInTurn() {
        load(100);
        fleet.start();
        int depot = fleet.depotOf("host-1");

        for (int second = 0; second < 8 * 18; second += 18) {
            SimServer leader = fleet.cluster.leadingServer(depot).orElseThrow();
            Runnable mend = starve(leader, 0.9);
            fleet.runTo(second + 5);
            assertThat(ledBy(leader)).as("at %d s", second).doesNotContain(depot);
            fleet.runTo(second + 14);
            mend.run();
            fleet.runTo(second + 18);
        }
    }

    @Test
    void aDepotThatStarvesWhoeverLeadsItSoonStopsMoving() {
        load(100);
        fleet.start();
        int depot = fleet.depotOf("host-1");
        long term = termOf(depot);

        for (int second = 1; second <= 120; second++) {
            Optional<Runnable> mend = fleet.cluster.leadingServer(depot).map(leader -> starve(leader, 0.9));
            fleet.runTo(second);
            mend.ifPresent(Runnable::run);
        }

        assertThat(termOf(depot) - term).isBetween(1L, 9L);
    }

    /** Each return waits longer than the last, so spells that outlast one return cost few elections too. */
    @ParameterizedTest
    @CsvSource({"1, 1, 1", "2, 4, 1", "5, 5, 1", "5, 15, 9"})
    void aServerThatIsStarvedOnAndOffMakesNoLeaderFlap(int slowSeconds, int wellSeconds, int mostElections) {
        load(100);
        fleet.start();
        int depot = fleet.depotOf("host-1");
        SimServer starved = fleet.cluster.leadingServer(depot).orElseThrow();
        long term = termOf(depot);
        for (int second = 0; second < 240; second += slowSeconds + wellSeconds) {
            Runnable mend = starve(starved, 0.9);
            fleet.runTo(second + slowSeconds);
            mend.run();
            fleet.runTo(second + slowSeconds + wellSeconds);
        }
        assertThat(termOf(depot) - term).isBetween(1L, (long) mostElections);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5, 0.7, 0.92})
    void serversThatAreAllStarvedHoldNoElections(double share) {
        load(100);
        fleet.start();
        long terms = fleet.terms();
        fleet.cluster.servers().forEach(server -> starve(server, share));
        fleet.runTo(120);
        assertThat(fleet.terms()).isEqualTo(terms);
    }

    @Test
    void aLeaderLeavesALossyLine() {
        load(100);
        fleet.start();
        fleet.cluster.network().lose(server(0).machine(), 0.05);
        fleet.runTo(8);
        assertThat(ledBy(server(0))).isEmpty();
        long terms = fleet.terms();
        fleet.runTo(120);
        assertThat(fleet.terms()).isEqualTo(terms);
    }

    /** Until each line has lost its first packet, one server may seem the worse. */
    @ParameterizedTest
    @ValueSource(doubles = {0.01, 0.05})
    void linesThatHaveLongBeenLossyAlikeHoldNoElections(double loss) {
        load(100);
        fleet.start();
        fleet.cluster.servers().forEach(server -> fleet.cluster.network().lose(server.machine(), loss));
        fleet.runTo(60);
        long terms = fleet.terms();
        fleet.runTo(240);
        assertThat(fleet.terms()).isEqualTo(terms);
    }

    @Test
    void aStarvedServersDepotsAreSharedOut() {
        fleet = new Fleet(3, 24, Capacity.UNLIMITED);
        load(100);
        fleet.start();
        starve(server(0), 0.9);
        fleet.runTo(5);
        List<Integer> depots = fleet.cluster.founding().depots();
        assertThat(Stream.of(0, 1, 2)
                        .map(index -> ledBy(server(index)).stream()
                                .filter(depots::contains)
                                .count()))
                .containsExactly(0L, 6L, 6L);
    }

    @Test
    void aDepotStaysWithItsHostsInAFarRegion() {
        fleet.cluster.network().lengthen(server(0).machine().region(), 20 * World.MILLI);
        load(500);
        fleet.start();
        fleet.runTo(30);
        assertThat(ledBy(server(0))).containsExactly(fleet.depotOf("host-1"));
        assertThat(termOf(fleet.depotOf("host-1"))).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 0"})
    void aLeaderLeavesASlowDiskUnlessAMajorityHasOne(int slowDisks, int elections) {
        load(500);
        fleet.start();
        int depot = fleet.depotOf("host-1");
        List<String> slow = fleet.cluster.founding().members(depot).subList(0, slowDisks);
        fleet.cluster.servers().stream()
                .filter(server -> slow.contains(server.machine().name()))
                .forEach(server -> server.folder().disks().get(depot).syncDelay(100 * World.MILLI, 100 * World.MILLI));
        fleet.runTo(4);
        assertThat(termOf(depot)).isEqualTo(1 + elections);
        fleet.runTo(40);
        assertThat(termOf(depot)).isEqualTo(1 + elections);
    }
}
