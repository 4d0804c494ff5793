package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose packets are most of its work, on a machine that turns slow. */
final class WeakLeaderTest {
    /** Its district is a quarter of one of the grid's, on a processor that takes four times as long. */
    private static final Capacity FIT = new Capacity(16 * World.MICRO, 8, 100 * World.MICRO);

    private static final int HOSTS_EACH = 36;

    @ParameterizedTest
    @ValueSource(ints = {100, 33})
    void itSendsFewerPacketsBeforeItMakesTimersWait(int leastGapPercent) {
        Fleet fleet = new Fleet(
                3,
                1,
                2 * HOSTS_EACH,
                HOSTS_EACH,
                Capacity.UNLIMITED,
                SimServer.AMPLE_MEMORY,
                Tuning.DEFAULT.withGathering(80, 750, leastGapPercent));
        Team all = fleet.team("all", 10 * fleet.hosts.size(), fleet.hosts);
        all.relays = 1;
        all.rate(0, 40 * fleet.hosts.size()).rate(22, 0);
        AtomicLong gap = new AtomicLong();
        fleet.cluster.network().tap((_, to, frame, _) -> {
            if (frame instanceof DepotFrame.Pulse pulse && to.name().equals(fleet.hosts.getFirst())) {
                gap.set(pulse.gatherNanos());
            }
            return true;
        });
        int depot = fleet.depotOf(fleet.hosts.getFirst());
        fleet.start();
        fleet.members(depot).forEach(member -> member.thread().limit(FIT));
        fleet.runTo(3);
        long usualGap = gap.get();

        fleet.members(depot)
                .forEach(member -> member.thread().limit(new Capacity(38 * World.MICRO, 19, 240 * World.MICRO)));
        fleet.runTo(9);
        long stretchedGap = gap.get();
        fleet.members(depot).forEach(member -> member.thread().limit(FIT));
        fleet.runTo(22);

        new FlowChecks(fleet).drainsBy(24);
        assertThat(fleet.traffic.worst(all, 3, 9)).isLessThan(1_000);
        assertThat(stretchedGap).isGreaterThan(2 * usualGap);
        assertThat(gap.get()).isBetween(usualGap * leastGapPercent / 100, usualGap);
    }
}
