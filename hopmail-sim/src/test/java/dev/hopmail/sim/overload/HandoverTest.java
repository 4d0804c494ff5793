package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What it costs to give a depot back to a server that was killed, at about 70% of the peak. */
class HandoverTest {
    private static final double RATE = 4_000;

    private final Fleet fleet = new Fleet(3);
    private final Team all = fleet.team("all", 600, fleet.hosts).rate(0, RATE).rate(60, 0);
    private final int depot = fleet.depotOf("host-1");
    private final SimServer preferred = fleet.cluster.servers().stream()
            .filter(server -> server.machine()
                    .name()
                    .equals(fleet.cluster.founding().members(depot).getFirst()))
            .findFirst()
            .orElseThrow();

    private void killAndRestart() {
        fleet.start();
        fleet.runTo(2);
        preferred.machine().kill();
        fleet.runTo(3);
        fleet.cluster.restart(preferred.machine());
        fleet.runTo(12);
        assertThat(handedBack()).isFalse();
    }

    private boolean handedBack() {
        return preferred.members().get(depot).member().leading();
    }

    private long count(Counter counter) {
        return fleet.members()
                .mapToLong(running -> running.member().counters().getOrDefault(counter.name(), 0L))
                .sum();
    }

    @Test
    void hostsKeepTheirCopiesAndMailNeedsNoHome() {
        killAndRestart();
        long loaded = count(Counter.AGENTS_LOADED);
        long lookups = count(Counter.HOME_LOOKUPS);
        fleet.runTo(16);

        assertThat(handedBack()).isTrue();
        assertThat(count(Counter.AGENTS_LOADED)).isEqualTo(loaded);
        assertThat(count(Counter.HOME_LOOKUPS) - lookups).isLessThan(30);
        assertThat(fleet.traffic.p99(all, 13, 14)).isLessThan(75);
    }

    @Test
    void workResumesIfTheSuccessorDiesWhileHostsRest() {
        killAndRestart();
        List<Long> restingSince = new ArrayList<>();
        fleet.cluster
                .network()
                .tap((_, _, frame, _) ->
                        !(frame instanceof DepotFrame.Pulse pulse && pulse.term() > 0 && pulse.turnWindow() == 0)
                                || restingSince.add(fleet.now()));
        while (restingSince.isEmpty()) {
            assertThat(fleet.now()).isLessThan(16 * World.SECOND);
            fleet.world.runFor(100 * World.MICRO);
        }
        preferred.machine().kill();
        fleet.runTo(20);

        assertThat(restingSince.getLast() - restingSince.getFirst()).isLessThan(300 * World.MILLI);
        assertThat(fleet.traffic.goodput(14, 20)).isGreaterThan(0.95 * RATE);
    }
}
