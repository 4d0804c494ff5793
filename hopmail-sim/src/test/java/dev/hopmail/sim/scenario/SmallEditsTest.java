package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import org.junit.jupiter.api.Test;

/** A few bytes of log can make each member write a large value anew. */
class SmallEditsTest {
    private static final StateKey<byte[]> MODEL = StateKey.bytes("model");

    private final Rig rig = new Rig();

    @Test
    void snapshotsKeepTheirReplayShort() {
        byte[] model = rig.noise(1 << 20);
        rig.on("edit", (turn, _) -> {
            model[0]++;
            turn.set(MODEL, model);
        });
        rig.create("a", "host-1");
        int depot = rig.depotOf("host-1");
        rig.onDisksOf(depot, disk -> disk.snapshotEvery(2 << 20));
        for (int i = 0; i < 400; i++) {
            rig.send("a", "edit");
            rig.runSeconds(0.02);
        }
        rig.runSeconds(2);

        rig.onDisksOf(
                depot,
                disk -> assertThat(disk.durable().snapshot().index())
                        .isGreaterThan(disk.end().index() / 2));
    }
}
