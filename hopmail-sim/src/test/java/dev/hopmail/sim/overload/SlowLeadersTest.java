package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Leaders that are slow for a reason which holding work back does not cure. */
final class SlowLeadersTest {
    /** One district, so no mail comes from another group. */
    @Test
    void timersGoOnWhileEveryTickIsLate() {
        Fleet fleet = new Fleet(3, 4, 4, Capacity.UNLIMITED);
        fleet.team("all", 100, fleet.hosts).rate(0, 300).rate(40, 0);
        fleet.start();
        for (long at = 0; at < 40 * World.SECOND; at += 41 * World.MILLI) {
            fleet.world.after(
                    at, () -> fleet.members().forEach(member -> member.thread().stall(40 * World.MILLI)));
        }

        fleet.runTo(40);

        assertThat(fleet.traffic.goodput(25, 40)).isGreaterThan(270);
    }

    @Test
    void mailGoesOnWhileEachWriteTakesTwoSeconds() {
        Fleet fleet = new Fleet(3, 3, 1, Capacity.UNLIMITED);
        fleet.team("all", 100, fleet.hosts).rate(0, 100).rate(60, 0);
        fleet.start();
        fleet.cluster
                .servers()
                .forEach(server -> server.members()
                        .keySet()
                        .forEach(group -> Objects.requireNonNull(
                                        server.folder().disks().get(group))
                                .writeDelay(_ -> 2 * World.SECOND)));

        fleet.runTo(60);

        assertThat(fleet.traffic.goodput(30, 60)).isGreaterThan(80);
    }
}
