package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.ClusterMap.Kind;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Measures the planner on a model of shared machines, for {@code -Dminutes=2} or more. A leader is slowed by
 * what else its server leads and by withheld time. See journal/one-rule-for-leaders.md.
 */
@EnabledIfSystemProperty(named = "minutes", matches = ".+")
final class SharedMachinesTest {
    private static final int SERVERS = Integer.getInteger("servers", 30);
    private static final int SECONDS = 60 * Integer.getInteger("minutes", 2);
    private static final long STEP_NANOS = World.SECOND / 10;

    private final Fleet fleet = new Fleet(SERVERS, 0, 2 * SERVERS, 0, new Capacity(700 * World.MICRO, 10));
    private final Team all =
            fleet.team("all", 10 * SERVERS, fleet.hosts).rate(0, Integer.getInteger("rate", 24) * SERVERS);
    private final SplittableRandom random = new SplittableRandom(Long.getLong("rig.seed", 1));
    private final Map<SimServer, Integer> withheld = new HashMap<>();
    private double starvedSeconds;
    private double twoDepotsSeconds;
    private double depotAndHomeSeconds;
    private int copies;

    private long led(SimServer server, Kind kind) {
        Topology topology = fleet.cluster.topology();
        return topology.map().groups().stream()
                .filter(group -> group.kind() == kind
                        && fleet.cluster.leadingServer(group.id()).orElse(null) == server)
                .count();
    }

    private void runTo(int second) {
        while (fleet.now() < second * World.SECOND) {
            for (SimServer server : fleet.cluster.servers()) {
                long depots = led(server, Kind.DEPOT);
                long homes = led(server, Kind.HOME);
                int percent = withheld.getOrDefault(server, 0);
                server.machine().withhold(percent);
                double sharing = depots == 0 ? 1 : 1 + 0.5 * (depots - 1) + 0.15 * homes;
                server.machine().slowProcessor(sharing * Math.pow(100.0 / (100 - percent), 1.5), 1);
                starvedSeconds += depots > 0 && percent >= 30 ? 0.1 : 0;
                twoDepotsSeconds += depots > 1 ? 0.1 : 0;
                depotAndHomeSeconds += depots > 0 && homes > 0 ? 0.1 : 0;
            }
            Topology before = fleet.cluster.topology();
            fleet.world.runFor(STEP_NANOS);
            for (Group group : fleet.cluster.topology().map().groups()) {
                copies += before.members(group.id()).containsAll(group.members()) ? 0 : 1;
            }
        }
    }

    private void report(int from, int to, long termsBefore) {
        System.out.printf(
                ">> p50 %.0f, p99 %.0f, p99.9 %.0f, longest %.0f ms; %d elections, %d copies;"
                        + " seconds starved %.0f, with two depots %.0f, with a depot and a home %.0f%n",
                fleet.traffic.perMille(500, all, from, to),
                fleet.traffic.p99(all, from, to),
                fleet.traffic.perMille(999, all, from, to),
                fleet.traffic.worst(all, from, to),
                fleet.terms() - termsBefore,
                copies,
                starvedSeconds,
                twoDepotsSeconds,
                depotAndHomeSeconds);
        assertThat(fleet.traffic.drained(fleet.agents())).isTrue();
    }

    /** A tenth of the servers at a time lose 25 to 50% of their time, for 20 to 100 s. */
    @Test
    void spellsOfWithheldTime() {
        all.rate(25 + SECONDS, 0);
        fleet.start(10 * World.SECOND);
        runTo(25);
        long terms = fleet.terms();
        for (int second = 26; second <= 25 + SECONDS; second++) {
            for (SimServer server : fleet.cluster.servers()) {
                if (!withheld.containsKey(server) && random.nextInt(540) == 0) {
                    withheld.put(server, random.nextInt(25, 51));
                    fleet.world.after(random.nextLong(20, 100) * World.SECOND, () -> withheld.remove(server));
                }
            }
            runTo(second);
        }
        runTo(35 + SECONDS);
        report(25, 25 + SECONDS, terms);
    }

    @Test
    void aBlackStart() {
        all.rate(70, 0);
        fleet.start(10 * World.SECOND);
        runTo(10);
        long terms = fleet.terms();
        List<SimMachine> machines = Stream.concat(
                        fleet.cluster.servers().stream().map(SimServer::machine),
                        fleet.cluster.hosts().stream().map(SimHost::machine))
                .toList();
        machines.forEach(SimMachine::cutPower);
        fleet.runTo(15);
        for (SimMachine machine : machines) {
            machine.warmingUp(true);
            fleet.world.after(random.nextLong(3 * World.SECOND), () -> fleet.cluster.restart(machine));
            fleet.world.after(45 * World.SECOND, () -> machine.warmingUp(false));
        }
        fleet.runTo(19);
        runTo(80);
        int caughtUp = 69;
        while (caughtUp > 15 && fleet.traffic.worst(all, caughtUp, caughtUp + 1) < 1_000) {
            caughtUp--;
        }
        System.out.printf(">> caught up %d s after the power's return%n", caughtUp + 1 - 15);
        report(15, 70, terms);
    }
}
