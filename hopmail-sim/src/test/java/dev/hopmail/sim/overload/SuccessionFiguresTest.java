package dev.hopmail.sim.overload;

import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Prints the figures of journal/briefing.md, with {@code -Dsuccession.servers=30}. The simulator's checks hold throughout. */
@EnabledIfSystemProperty(named = "succession.servers", matches = "\\d+")
final class SuccessionFiguresTest {
    private static final int SERVERS = Integer.getInteger("succession.servers", 0);
    /** By estimate, as many as a leader has on the fleet. */
    private static final int HINTS = 400_000;

    private final Successions grid = new Successions(SERVERS, 6 * SERVERS, 300 * SERVERS, 150 * SERVERS, 300);
    private final Network network = grid.fleet.cluster.network();
    private final List<Integer> depots = grid.depots();
    private int next;

    private int nextDepot() {
        int depot = depots.get(next++ % depots.size());
        grid.addHints(depot, HINTS);
        return depot;
    }

    private void print(String story, int times, IntConsumer change) {
        for (int i = 0; i < times && story.matches(System.getProperty("succession.stories", ".*")); i++) {
            int depot = nextDepot();
            System.out.printf("%-10s %s%n", story, grid.cost(depot, 4, () -> change.accept(depot)));
        }
    }

    private void forAWhile(Runnable undo) {
        grid.fleet.world.after(4 * World.SECOND, undo);
    }

    @Test
    void ofEachKindOfChange() {
        network.weather(new Network.Weather(0, 0, 0.01, 30 * World.MILLI));
        grid.runFor(12);
        print("calm", 1, _ -> {});
        print("heir", 3, depot -> grid.promote(depot, 1));
        print("newcomer", 3, grid::bringIn);
        print("pair", 2, depot -> {
            grid.promote(depot, 2);
            grid.promote(nextDepot(), 2);
        });
        print("starved", 1, depot -> {
            SimMachine leader = grid.leader(depot).machine();
            leader.withhold(80);
            forAWhile(() -> leader.withhold(0));
            grid.promote(depot, 1);
        });
        print("far", 1, depot -> {
            forAWhile(network.lengthen(grid.leader(depot).machine(), 14 * World.MILLI));
            grid.promote(depot, 1);
        });
        print("thin", 1, depot -> {
            forAWhile(network.bandwidth(List.of(grid.leader(depot).machine()), 20_000_000));
            grid.promote(depot, 1);
        });
        print("killed", 3, depot -> {
            SimMachine leader = grid.leader(depot).machine();
            leader.kill();
            forAWhile(() -> grid.fleet.cluster.restart(leader));
        });
        print("black", 1, _ -> {
            List<SimMachine> machines = Stream.concat(
                            grid.fleet.cluster.servers().stream().map(SimServer::machine),
                            grid.fleet.cluster.hosts().stream().map(SimHost::machine))
                    .toList();
            machines.forEach(SimMachine::cutPower);
            machines.forEach(grid.fleet.cluster::restart);
        });
    }
}
