package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** So many hosts dial at once that a handshake waits longer than a host lets a link be silent. */
class CrowdOfHostsTest {
    private static final int HOSTS = 150;

    @Test
    void hostsKeepTheirPlacesInTheQueueOfHandshakes() {
        Fleet fleet = new Fleet(3, HOSTS, HOSTS / 3, Capacity.UNLIMITED);
        Team all = fleet.team("all", HOSTS, fleet.hosts).rate(0, 100).rate(30, 0);
        fleet.start();
        List<SimMachine> machines =
                fleet.cluster.hosts().stream().map(SimHost::machine).toList();
        // Each server has about 250 handshakes to make, which takes it 20 s.
        fleet.cluster
                .servers()
                .forEach(server -> fleet.cluster.network().slowHandshakes(server.machine(), 80 * World.MILLI));

        machines.forEach(SimMachine::kill);
        fleet.runTo(1);
        machines.forEach(fleet.cluster::restart);
        fleet.runTo(35);

        assertThat(fleet.traffic.drained(HOSTS)).as("all mail was applied").isTrue();
        assertThat(fleet.traffic.p99(all, 22, 30)).isLessThan(100);
    }
}
