package dev.hopmail.sim.overload;

import dev.hopmail.sim.world.World;
import org.junit.jupiter.api.Test;

/** Districts of many quiet hosts, whose own windows together are far more than their depot can take. */
final class LargeDistrictsTest {
    private static final int DEPOTS = 4;
    private static final int HOSTS_EACH = 60;
    /** The highest steady rate at which no backlog gathers. */
    private static final double PEAK = DEPOTS * 1_800;

    private final Fleet fleet = new Fleet(DEPOTS, 2, DEPOTS * HOSTS_EACH, HOSTS_EACH, Fleet.CAPACITY);
    private final Team all = fleet.team("all", 10 * DEPOTS * HOSTS_EACH, fleet.hosts);

    @Test
    void aSuddenFloodOfTimersDoesNotStarveTheMailThatTheySend() {
        all.rate(0, PEAK / 3).rate(2, 3.5 * PEAK).rate(10, 0);
        fleet.start(8 * World.SECOND);

        new FlowChecks(fleet).drainsBy(40).nothingFails().goodputIsAtLeast(0.85 * PEAK, 3, 20);
    }

    /** Until its code is compiled, every server is five times slower. */
    @Test
    void aColdStartAtTheFullRateKeepsMostOfWhatTheServersCanDo() {
        all.rate(0, 0.7 * PEAK).rate(20, 0);
        fleet.start(8 * World.SECOND);
        FlowChecks checks = new FlowChecks(fleet);
        fleet.members().forEach(member -> member.thread().limit(Fleet.CAPACITY.slower(5)));
        fleet.runTo(12);
        fleet.members().forEach(member -> member.thread().limit(Fleet.CAPACITY));

        checks.drainsBy(35).nothingFails().goodputIsAtLeast(0.7 * PEAK / 5, 3, 12);
    }
}
