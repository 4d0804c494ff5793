package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A stop of a whole fleet is in force within 3 s of simulated time. */
class EmergencyStopTest {
    private static final int HOSTS = 5_000;
    private static final int RATE = 40_000;

    private final Fleet fleet = new Fleet(10, 2, HOSTS, 250, new Capacity(10 * World.MICRO, 200));
    private final ClientNode client = fleet.cluster.connect(fleet.cluster.addClientMachine(), Duration.ofSeconds(10));

    private void assertStopsInTime() {
        HoldStatus stop = fleet.world.await(client.hold(HoldScope.EVERYTHING, "Ana", "storm"), 3 * World.SECOND);
        assertThat(stop.inForce()).isTrue();
        assertThat(stop.depotsLacking()).isEmpty();
    }

    @Test
    void atRestAndUnderOverload() {
        fleet.team("all", HOSTS, fleet.hosts).rate(2, RATE).rate(12, 0);
        fleet.start(8 * World.SECOND);
        assertStopsInTime();

        fleet.members().forEach(member -> member.thread().limit(Fleet.CAPACITY.slower(4)));
        fleet.runTo(6);
        long turns = fleet.count(Counter.TURNS);
        fleet.runTo(7);
        assertThat(fleet.count(Counter.TURNS) - turns)
                .as("turns in a second of overload")
                .isBetween(1_000L, RATE / 3L);
        assertStopsInTime();
    }
}
