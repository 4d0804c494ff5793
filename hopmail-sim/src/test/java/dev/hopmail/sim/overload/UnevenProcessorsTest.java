package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A large cluster whose processors differ in speed, are cold, or stall on and off. {@code -Dminutes=3} gives the long forms. */
final class UnevenProcessorsTest {
    private static final int SERVERS = Integer.getInteger("servers", 18);
    private static final int MINUTES = Integer.getInteger("minutes", 3);
    private static final boolean LONG = System.getProperty("minutes") != null;
    /** Large letters keep a leader about 40% busy with few messages, which are quick to simulate. */
    private static final Capacity BY_BYTES = new Capacity(10 * World.MICRO, 1_000);

    private Fleet fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, BY_BYTES);

    private Team load(int untilSecond) {
        Team all = fleet.team("all", 10 * SERVERS, fleet.hosts)
                .rate(0, 15 * SERVERS)
                .rate(untilSecond, 0);
        all.payloadBytes = 2_000;
        return all;
    }

    private int depot() {
        return fleet.depotOf("host-3");
    }

    private SimServer leader() {
        return fleet.cluster.leadingServer(depot()).orElseThrow();
    }

    private Set<List<Object>> districts() {
        return fleet.cluster.topology().map().hosts().stream()
                .map(host -> List.<Object>of(host.name(), host.depot()))
                .collect(Collectors.toSet());
    }

    private static Runnable starve(SimServer server, double share) {
        return Objects.requireNonNull(server.machine().process()).starve(share);
    }

    /** The probe may miss what slows real work, such as a neighbour that fills the cache. */
    @Test
    void aDepotLeavesAProcessorThatCannotCarryItAndKeepsItsHosts() {
        Team all = load(28);
        fleet.start();
        fleet.runTo(17);
        SimServer slow = leader();
        Set<List<Object>> districts = districts();

        slow.machine().slowProcessor(3.5, 1);
        fleet.runTo(29);

        assertThat(fleet.depotsLed()).doesNotContainKey(slow);
        assertThat(districts()).isEqualTo(districts);
        assertThat(fleet.traffic.worst(all, 17, 28)).isLessThan(5_000);
    }

    /** Its other members are as slow, or lead a depot of their own. */
    @Test
    void aDepotThatIsBehindIsCopiedToAnIdleServerAndStopsOverForSecondsAtMost() {
        // Bytes cost little here, or one piece of the copy would silence the leader.
        fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, new Capacity(700 * World.MICRO, 10));
        load(30);
        fleet.start();
        SimServer slow = leader();
        Set<SimServer> leaders = fleet.depotsLed().keySet();
        List<String> members = fleet.cluster.topology().members(depot());
        fleet.cluster.servers().stream()
                .filter(server -> members.contains(server.machine().name()) && !leaders.contains(server))
                .forEach(server -> server.machine().slowProcessor(1, 4));
        fleet.runTo(10);
        slow.machine().slowProcessor(3.5, 3);
        List<SimServer> tenths = new ArrayList<>();
        for (int tenth = 0; tenth < 120; tenth++) {
            fleet.world.runFor(100 * World.MILLI);
            fleet.cluster
                    .leadingServer(depot())
                    .filter(server -> server != slow)
                    .ifPresent(tenths::add);
        }

        SimServer last = tenths.getLast();
        assertThat(last)
                .isNotIn(leaders)
                .matches(server -> !members.contains(server.machine().name()));
        assertThat(tenths.subList(tenths.indexOf(last), tenths.size())).containsOnly(last);
        assertThat(tenths.subList(0, tenths.indexOf(last)))
                .hasSizeLessThan(30)
                .allMatch(server -> server == tenths.getFirst() && leaders.contains(server));
        assertThat(fleet.depotsLed().values()).containsOnly(1L);
    }

    @Test
    void inAColdClusterOnlyTheServerThatIsFarWorseIsRelieved() {
        fleet.cluster.servers().forEach(server -> {
            server.machine().warmingUp(true);
            server.machine().slowProcessor(1.5, 1);
        });
        load(15);
        fleet.start();
        SimServer slow = leader();
        Set<SimServer> others = fleet.depotsLed().keySet();
        others.remove(slow);

        slow.machine().slowProcessor(3, 2);
        fleet.runTo(15);

        assertThat(fleet.depotsLed()).doesNotContainKey(slow).containsKeys(others.toArray(SimServer[]::new));
    }

    @Test
    void aRestartedServerIsNotGivenItsDepotBackWhileItIsCold() {
        fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, Capacity.UNLIMITED);
        fleet.team("all", 2 * SERVERS, fleet.hosts).rate(0, 20).rate(160, 0);
        fleet.start();
        fleet.runTo(8);
        SimServer restarted = leader();
        restarted.machine().kill();
        fleet.runTo(14);
        SimServer heir = leader();

        restarted.machine().warmingUp(true);
        fleet.cluster.restart(restarted.machine());
        fleet.runTo(32);
        assertThat(leader()).isSameAs(heir);

        if (LONG) {
            restarted.machine().warmingUp(false);
            fleet.runTo(650);
            assertThat(leader()).isSameAs(restarted);
        }
    }

    /** The heir is as slow, so only a server with a depot of its own could take over. */
    @Test
    void aLeaderDoesNotLeaveALongLineForAServerThatLeadsAnotherDepot() {
        fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, Capacity.UNLIMITED);
        fleet.team("all", 2 * SERVERS, fleet.hosts).rate(0, 20).rate(20, 0);
        fleet.start();
        fleet.runTo(3);
        Set<SimServer> leaders = fleet.depotsLed().keySet();
        List<String> members = fleet.cluster.topology().members(depot());
        List<SimServer> slow = fleet.cluster.servers().stream()
                .filter(server -> members.contains(server.machine().name()))
                .filter(server -> server == leader() || !leaders.contains(server))
                .toList();
        assertThat(slow).hasSizeLessThan(members.size());

        slow.forEach(server -> fleet.cluster.network().lengthen(server.machine(), 60 * World.MILLI));
        fleet.runTo(10);

        assertThat(fleet.depotsLed().values()).containsOnly(1L);
    }

    /** Each server stalls for 10 to 30 s at a time, a tenth of the time in all. */
    @Test
    @EnabledIfSystemProperty(named = "minutes", matches = ".+")
    void stallsThatComeAndGoMoveLeadersButNoMembers() {
        fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, Capacity.UNLIMITED);
        fleet.cluster.servers().forEach(server -> fleet.cluster.network().lengthen(server.machine(), World.MILLI));
        Team all =
                fleet.team("all", 4 * SERVERS, fleet.hosts).rate(0, 2 * SERVERS).rate(60 * MINUTES, 0);
        fleet.start(10 * World.SECOND);
        SplittableRandom random = new SplittableRandom(1);
        int copies = 0;
        int reorders = 0;
        long terms = fleet.terms();
        for (int second = 1; second <= 60 * MINUTES; second++) {
            for (SimServer server : fleet.cluster.servers()) {
                if (random.nextInt(200) == 0) {
                    fleet.world.after(random.nextLong(10, 30) * World.SECOND, starve(server, 0.3));
                }
            }
            var before = fleet.cluster.topology();
            fleet.runTo(second);
            for (var group : fleet.cluster.topology().map().groups()) {
                List<String> old = before.members(group.id());
                copies += old.containsAll(group.members()) ? 0 : 1;
                reorders += old.containsAll(group.members()) && !old.equals(group.members()) ? 1 : 0;
            }
        }

        System.out.printf(
                "%d copies, %d new orders, %d changes of leader, p99 %.0f ms, p99.9 %.0f%n",
                copies,
                reorders,
                fleet.terms() - terms,
                fleet.traffic.perMille(990, all, 0, 60 * MINUTES - 1),
                fleet.traffic.perMille(999, all, 0, 60 * MINUTES - 1));
        assertThat(reorders).isPositive();
        assertThat(copies).isZero();
    }
}
