package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Agents that rewrite megabytes as fast as their host's line allows, beside one that writes a few bytes. */
final class HeavyTurnsTest {
    private static final StateKey<byte[]> BALLAST = StateKey.bytes("ballast");

    private final Rig rig = new Rig();

    @Test
    void aBystandersTimersKeepTimeWhileTheHeavyAgentsAreHeldToTheLine() {
        AtomicInteger rewrites = new AtomicInteger();
        AtomicInteger ticks = new AtomicInteger();
        Rig.Reaction rewrite = (turn, _) -> {
            rewrites.incrementAndGet();
            turn.set(BALLAST, rig.noise(2 << 20));
            turn.setTimer("rewrite", turn.now(), "");
        };
        Rig.Reaction tick = (turn, _) -> {
            ticks.incrementAndGet();
            turn.setTimer("tick", turn.now().plus(Duration.ofMillis(100)), "");
        };
        rig.on("rewrite", rewrite);
        rig.on("timer rewrite", rewrite);
        rig.on("tick", tick);
        rig.on("timer tick", tick);
        List<String> writers = Rig.numbered("writer-", 8);
        writers.forEach(writer -> rig.create(writer, "host-1"));
        rig.create("bystander", "host-1");
        rig.network.bandwidth(List.of(rig.machine("host-1")), 40_000_000);
        rig.send("bystander", "tick");
        writers.forEach(writer -> rig.send(writer, "rewrite"));
        rig.runSeconds(5);

        ticks.set(0);
        rewrites.set(0);
        rig.runSeconds(10);

        assertThat(ticks.get()).isBetween(90, 100);
        // The line carries 24 in that time.
        assertThat(rewrites.get()).isBetween(18, 28);
    }
}
