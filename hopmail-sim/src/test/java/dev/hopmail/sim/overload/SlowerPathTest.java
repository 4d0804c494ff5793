package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits take longer, though nothing is overloaded. Mail is later by about that much, and no more. */
class SlowerPathTest {
    private static final double RATE = 6_000;

    private static void slowDisks(Fleet fleet, long nanos) {
        fleet.cluster.servers().stream()
                .flatMap(server -> server.folder().disks().values().stream())
                .forEach(disk -> disk.syncDelay(nanos, nanos));
    }

    @ParameterizedTest
    @ValueSource(strings = {"disks", "lines"})
    void timersKeepUpWhenEveryServerTurnsSlow(String part) {
        Fleet fleet = new Fleet(3, 6, Capacity.UNLIMITED);
        Team all = fleet.team("all", 600, fleet.hosts).rate(0, RATE).rate(20, 0);
        fleet.start();
        fleet.runTo(3);

        if (part.equals("disks")) {
            slowDisks(fleet, 100 * World.MILLI);
        } else {
            for (SimServer server : fleet.cluster.servers()) {
                fleet.cluster.network().lengthen(server.machine(), 20 * World.MILLI);
            }
        }
        fleet.runTo(20);
        assertThat(fleet.traffic.p99(all, 3, 6)).as("at first").isLessThan(1_500);
        assertThat(fleet.traffic.p99(all, 6, 18)).as("afterwards").isLessThan(800);
    }

    @Test
    void anOverloadThatFollowsGoesBackToItsSource() {
        Fleet fleet = new Fleet(3);
        fleet.team("all", 600, fleet.hosts).rate(0, 3_000).rate(8, 20_000).rate(30, 0);
        fleet.start();
        FlowChecks checks = new FlowChecks(fleet);
        fleet.runTo(2);
        slowDisks(fleet, 100 * World.MILLI);
        fleet.runTo(10);
        slowDisks(fleet, World.MILLI);
        fleet.runTo(16);
        long sent = fleet.traffic.underWay();
        fleet.runTo(20);
        checks.nothingFails().queuesAreBounded().goodputIsAtLeast(5_000, 11, 20);
        assertThat(sent)
                .as("mail that is sent and not applied, after six seconds")
                .isLessThan(10_000);
        // A seventh of a second's mail is only what is on its way.
        assertThat(fleet.traffic.underWay()).as("and after ten").isLessThan(Math.max(sent, 1_000));
    }
}
