package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.route.Hints;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Prints the figures of journal/briefing.md. */
@EnabledIfSystemProperty(named = "succession.servers", matches = "\\d+")
final class SuccessionFiguresTest {
    private static final int SERVERS = Integer.getInteger("succession.servers", 0);
    /** As many as a leader has on the fleet. */
    private static final int HINTS = 400_000;

    private final Successions grid = new Successions(SERVERS, 6 * SERVERS, 600 * SERVERS, 250 * SERVERS, 200);
    private final List<Integer> depots = grid.depots();
    private int next;

    private void fillHints(int depot) {
        Hints ballast = new Hints(World.SECOND, 0);
        new SplittableRandom(depot).longs(HINTS).forEach(key -> ballast.learn(key, depot, 2));
        for (Iterator<byte[]> pieces = ballast.pieces(); pieces.hasNext(); ) {
            grid.fleet.cluster.leader(depot).orElseThrow().service().briefed(new GroupFrame.Briefing(pieces.next()));
        }
    }

    private void print(String story, int seconds, IntConsumer change) {
        if (!story.matches(System.getProperty("succession.stories", ".*"))) {
            return;
        }
        for (int i = 0; i < 3; i++) {
            int depot = depots.get(next++ % depots.size());
            fillHints(depot);
            System.out.printf("FIGURE %-10s %s%n", story, grid.cost(depot, seconds, () -> change.accept(depot)));
        }
    }

    @Test
    void ofEachKindOfChange() {
        grid.fleet.cluster.network().weather(new Network.Weather(0, 0, 0.01, 30 * World.MILLI));
        grid.runFor(12);
        print("calm", 1, _ -> {});
        print("heir", 4, depot -> grid.promote(depot, 1));
        print("third", 4, depot -> grid.promote(depot, 2));
        print("newcomer", 4, grid::bringIn);
        print("pair", 4, depot -> {
            int other = depots.get(next++ % depots.size());
            fillHints(other);
            grid.promote(depot, 1);
            grid.promote(other, 1);
        });
        print("killed", 3, depot -> {
            SimServer leader = grid.leader(depot);
            leader.machine().kill();
            grid.fleet.world.after(2 * World.SECOND, () -> grid.fleet.cluster.restart(leader.machine()));
        });
        assertThat(grid.fleet.traffic.applied()).isPositive();
    }
}
