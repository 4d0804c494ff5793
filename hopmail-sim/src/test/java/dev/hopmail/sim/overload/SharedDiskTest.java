package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All servers write to one disk, which becomes a little too slow for a steady load. The hosts share the wait. */
class SharedDiskTest {
    private final Fleet fleet = new Fleet(3, 10, Capacity.UNLIMITED);
    private long written;
    private double nanosPerByte;
    private long freeAt;

    private long write(long bytes) {
        written += bytes;
        freeAt = Math.max(freeAt, fleet.world.now()) + (long) (bytes * nanosPerByte);
        return freeAt - fleet.world.now();
    }

    @Test
    void noHostBearsTheWholeShortfall() {
        List<Team> teams = fleet.hosts.stream()
                .map(host -> fleet.team("t" + fleet.hosts.indexOf(host), 500, List.of(host))
                        .rate(0, 400 + 40 * fleet.hosts.indexOf(host))
                        .rate(14, 0))
                .toList();
        teams.forEach(team -> team.payloadBytes = 3_000);
        fleet.start();
        fleet.cluster.servers().stream()
                .flatMap(server -> server.folder().disks().values().stream())
                .forEach(disk -> disk.writeDelay(this::write));
        fleet.runTo(2);
        written = 0;
        fleet.runTo(4);
        nanosPerByte = 2 * World.SECOND / (0.85 * written);
        fleet.runTo(14);
        nanosPerByte = 0;
        fleet.runTo(16);

        assertThat(teams.stream().map(team -> fleet.traffic.p99(team, 4, 14)))
                .as("each host's p99")
                .allMatch(millis -> millis < 5_500);
    }
}
