package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A dead host has so many idle agents that their rescue outlasts its lease. */
class RescueOrderTest {
    private static final int IDLE = 1_500;

    private final Rig rig = new Rig(
            3, 3, 6, 2, Tuning.DEFAULT, cluster -> cluster.world().limit(new Capacity(500 * World.MICRO, 2_000)));
    private final Map<String, String> hosts = new HashMap<>();

    private int onTheDeadHost() {
        return Collections.frequency(hosts.values(), "host-1");
    }

    @Test
    void anAgentWithACommandPassesIdleOnesOnceTheLeaseIsOverAndAllReturn() {
        rig.on("arrival", (turn, _) -> hosts.put(turn.self(), turn.host()));
        rig.on(
                "trip",
                (turn, _) -> turn.effect(Effect.of("breaker", "feeder", "open").withoutDeadline()));
        rig.on("sleep", (turn, _) -> turn.setTimer("wake", Duration.ofDays(1)));
        rig.await(CompletableFuture.allOf(Rig.numbered("idle", IDLE).stream()
                .map(name -> rig.client.create(name, Rig.TYPE, "host-1", null))
                .toArray(CompletableFuture<?>[]::new)));
        rig.create("sleeper", "host-1");
        rig.send("sleeper", "sleep");
        rig.create("switcher", "host-1");
        rig.runSeconds(3);
        rig.breakerDelay = 20 * World.SECOND;
        rig.send("switcher", "trip");
        rig.until(() -> !rig.breakerActions.isEmpty());

        rig.machine("host-1").kill();
        rig.until(() -> !"host-1".equals(hosts.get("switcher")));

        assertThat(onTheDeadHost()).isGreaterThan(IDLE / 10);
        rig.until(() -> onTheDeadHost() == 0);
        rig.cluster.restart(rig.machine("host-1"));
        rig.until(() -> onTheDeadHost() == IDLE + 2);
        assertThat(rig.breakerActions).hasSize(1);
    }
}
