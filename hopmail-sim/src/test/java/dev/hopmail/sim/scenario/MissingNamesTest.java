package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.world.World;
import org.junit.jupiter.api.Test;

class MissingNamesTest {
    private final Rig rig = new Rig();

    @Test
    void mailForManyMissingNamesDoesNotHoldUpMailForOneThatIsCreated() {
        rig.create("careless", "host-1");
        rig.create("patient", "host-1");
        rig.on(
                "scatter",
                (turn, _) -> Rig.numbered(turn.get(Rig.COUNT, 0) + "-nobody-", 500)
                        .forEach(name -> turn.send(name, "astray")));
        rig.on("write", (turn, _) -> turn.send("late", "hello"));
        for (int i = 0; i < 60; i++) {
            rig.await(rig.sender.ask("careless", "scatter"));
        }
        rig.runSeconds(15);
        rig.send("patient", "write");
        rig.runSeconds(3);
        rig.create("late", "host-3");
        long created = rig.world.now();
        rig.until(() -> rig.diary("late").size() == 1);

        assertThat(rig.world.now() - created).isLessThan(3 * World.SECOND);
    }
}
