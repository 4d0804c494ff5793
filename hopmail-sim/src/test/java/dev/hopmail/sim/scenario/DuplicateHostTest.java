package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.HostFilter;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.sim.cluster.SimHost;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Two processes under one host's name. */
class DuplicateHostTest {
    private final Rig rig = new Rig();

    @Test
    void theSecondIsRefusedWithAnAlertAndTakesOverWhenTheFirstFallsSilent() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.on("slow", (_, _) -> Fiber.sleep(300 * World.MILLI));
        rig.create("a", "host-1");
        rig.cluster.host("host-1").duplicate().allowBlocking(true);
        rig.runSeconds(2);

        rig.send("a", "slow");

        assertThat(rig.awaitDiary("a", 1)).containsExactly("slow");
        assertThat(rig.alerts()).containsExactly("duplicate-host host-1");

        rig.machine("host-1").cutPower();
        rig.send("a", "slow");
        assertThat(rig.awaitDiary("a", 2)).hasSize(2);
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void theSecondReportsItsLabelsOnlyOnceItTakesOver() {
        rig.create("a", "host-1");
        var reported = rig.cluster.host("host-1").duplicate().describe(new HostProfile(List.of("second"), List.of()));
        rig.runSeconds(5);
        assertThat(reported).isNotDone();

        rig.machine("host-1").cutPower();
        rig.await(reported);
    }

    @Test
    void theFirstHasItsDevicesBackOnceTheSecondHasGone() {
        Substations grid = new Substations(1, 2);
        SimHost first = grid.cluster.host("host-3");
        grid.await(first.describe(new HostProfile(List.of(), List.of("breaker-1"))));
        Objects.requireNonNull(first.machine().process()).pause(10 * World.SECOND);
        SimHost second = first.duplicate();
        grid.await(second.describe(new HostProfile(List.of(), List.of("breaker-2"))));
        second.machine().kill();
        grid.runSeconds(30);

        List<List<String>> found = new ArrayList<>();
        grid.run(turn -> found.addAll(List.of(
                turn.hosts(HostFilter.all().withDevice("breaker-1")),
                turn.hosts(HostFilter.all().withDevice("breaker-2")))));
        grid.runSeconds(3);
        assertThat(found).endsWith(List.of("host-3"), List.of());
    }
}
