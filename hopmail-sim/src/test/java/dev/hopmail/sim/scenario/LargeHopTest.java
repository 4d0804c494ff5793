package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import org.junit.jupiter.api.Test;

/** On a line with room, a large hop does not take a round trip for each few pieces. */
class LargeHopTest {
    private final Rig rig = new Rig();

    @Test
    void sixteenMebibytesCrossQuickLinesInUnderAThirdOfASecond() {
        assertThat(hopNanos(Network.Weather.CALM)).isLessThan(333 * World.MILLI);
    }

    @Test
    void jitterIsNotTakenForAQueue() {
        assertThat(hopNanos(new Network.Weather(0, 0, 0.5, 25 * World.MILLI))).isLessThan(World.SECOND);
    }

    private long hopNanos(Network.Weather weather) {
        rig.on("store", (turn, _) -> turn.set(StateKey.bytes("model"), new byte[16 << 20]));
        rig.on("hop", (turn, _) -> turn.hop("host-3"));
        rig.create("a", "host-1");
        rig.await(rig.sender.ask("a", "store"));
        rig.cluster.machines().forEach(machine -> rig.network.lengthen(machine, World.MILLI));
        rig.network.weather(weather);
        rig.runSeconds(3);
        long[] arrivedAt = {0};
        rig.on("arrival", (_, _) -> arrivedAt[0] = rig.world.now());

        long began = rig.world.now();
        rig.send("a", "hop");
        rig.until(() -> arrivedAt[0] != 0);

        return arrivedAt[0] - began;
    }
}
