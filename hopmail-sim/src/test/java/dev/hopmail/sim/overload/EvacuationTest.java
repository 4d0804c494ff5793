package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Agents leave a dead or draining host as fast as the others can take them, and no faster. */
class EvacuationTest {
    private static final Capacity QUICK = new Capacity(2 * World.MICRO, 5);
    private static final long SETUP_NANOS = 30 * World.SECOND;
    private static final String FULL = "host-1";

    /** Runs until every agent of the team has run a turn elsewhere, and gives the milliseconds that took. */
    private static long millisToEmpty(Fleet fleet, Team team) {
        long from = fleet.now();
        while (fleet.traffic.lastRanOn(FULL, team) > 0 && fleet.now() - from < 30 * World.SECOND) {
            fleet.world.runFor(20 * World.MILLI);
        }
        return (fleet.now() - from) / World.MILLI;
    }

    private static List<Long> spread(Fleet fleet, Team team) {
        return fleet.hosts.stream()
                .map(host -> fleet.traffic.lastRanOn(host, team))
                .toList();
    }

    @Test
    void twentyFiveThousandAgentsRunAgainWithinASecond() {
        Fleet fleet = new Fleet(3, 6, QUICK);
        Team all = fleet.team("all", 25_000, List.of(FULL));
        fleet.start(SETUP_NANOS);

        fleet.cluster.host(FULL).machine().kill();

        assertThat(millisToEmpty(fleet, all)).isLessThan(1_000);
    }

    @Test
    void aRescueTakesAgentsWithMailFirst() {
        Fleet fleet = new Fleet(3);
        Team idle = fleet.team("idle", 8_000, List.of(FULL));
        Team wanted = fleet.team("wanted", 10, List.of(FULL));
        Team callers = fleet.team("callers", 10, List.of("host-3")).rate(0, 100).rate(3, 0);
        callers.receivers = wanted;
        fleet.start(SETUP_NANOS);
        fleet.runTo(1);

        fleet.cluster.host(FULL).machine().kill();

        long millis = millisToEmpty(fleet, idle);
        fleet.runTo(8);
        assertThat(fleet.traffic.p99(callers, 1, 3)).isLessThan(millis / 2.0);
    }

    @Test
    void aRescueTakesAgentsWhoseTimersFallDueFirst() {
        Fleet fleet = new Fleet(3);
        fleet.team("idle", 8_000, List.of(FULL));
        Team timed = fleet.team("timed", 10, List.of(FULL)).rate(0, 100).rate(3, 0);
        timed.receivers = fleet.team("far", 10, List.of("host-3"));
        fleet.start(SETUP_NANOS);
        fleet.runTo(1);

        fleet.cluster.host(FULL).machine().kill();

        fleet.runTo(8);
        assertThat(fleet.traffic.p99(timed, 1, 3)).isLessThan(300);
    }

    @Test
    void aRescueSparesADepotThatIsBehind() {
        Fleet fleet = new Fleet(4, 8, Fleet.CAPACITY);
        Team all = fleet.team("all", 2_000, List.of(FULL));
        List<String> strained = fleet.hosts.subList(6, 8);
        fleet.team("idle", 4_000, strained);
        fleet.team("busy", 200, strained).rate(0, 20_000).rate(3, 0);
        fleet.start();
        fleet.runTo(2);
        fleet.cluster.host(FULL).machine().kill();

        assertThat(millisToEmpty(fleet, all)).isLessThan(1_000);
        assertThat(spread(fleet, all).subList(6, 8)).containsOnly(0L);
    }

    @Test
    void jitterDoesNotHoldALargeDrainBack() {
        Fleet fleet = new Fleet(3, 6, QUICK);
        Team all = fleet.team("all", 25_000, List.of(FULL));
        fleet.start(SETUP_NANOS);
        fleet.cluster.administrator().drain(List.of(FULL), true);
        fleet.world.runFor(400 * World.MILLI);

        fleet.cluster.network().weather(new Network.Weather(0, 0, 0.3, 10 * World.MILLI));

        long millis = millisToEmpty(fleet, all);
        assertThat(millis).isLessThan(3_500);
    }

    @Nested
    class OnASlowClusterThatCarriesMail {
        private final Fleet fleet = new Fleet(3);
        private final Team all = fleet.team("all", 6_000, fleet.hosts.subList(0, 2));
        private final Team others = fleet.team("others", 60, fleet.hosts.subList(1, 6));

        @BeforeEach
        void start() {
            others.rate(0, 1_000).rate(6, 0);
            fleet.start(SETUP_NANOS);
            fleet.runTo(3);
        }

        @Test
        void aRescueSpreadsThemEvenlyAndStillCarriesMail() {
            fleet.cluster.host(FULL).machine().kill();

            long millis = millisToEmpty(fleet, all);
            fleet.runTo(7);
            assertThat(millis).isLessThan(2_000);
            assertThat(spread(fleet, all).subList(2, 6)).allMatch(agents -> agents > 400 && agents < 900);
            assertThat(fleet.traffic.p99(others, 3, 6)).isLessThan(100);
        }

        @Test
        void aDrainLeavesRoomForMail() {
            fleet.cluster.administrator().drain(List.of(FULL), true);

            long millis = millisToEmpty(fleet, all);
            fleet.runTo(7);
            assertThat(millis).isLessThan(3_000);
            assertThat(fleet.traffic.p99(others, 3, 6)).isLessThan(2 * fleet.traffic.p99(others, 2, 3));
        }
    }

    @Test
    void afterAnOutageTheRescuedGoBackAndNobodyElseMoves() {
        Fleet fleet = new Fleet(3, 6, QUICK);
        Team all = fleet.team("all", 1_800, fleet.hosts);
        fleet.start(SETUP_NANOS);
        List<String> dark = fleet.hosts.subList(0, 2);

        dark.forEach(host -> fleet.cluster.host(host).machine().kill());
        fleet.runTo(15);
        assertThat(spread(fleet, all).subList(2, 6)).allMatch(agents -> agents > 400 && agents < 500);
        dark.forEach(host -> fleet.cluster.restart(fleet.cluster.host(host).machine()));
        fleet.runTo(22);
        assertThat(spread(fleet, all)).as("while they might fail again").startsWith(0L, 0L);
        fleet.runTo(30);

        assertThat(spread(fleet, all)).containsOnly(300L);
    }
}
