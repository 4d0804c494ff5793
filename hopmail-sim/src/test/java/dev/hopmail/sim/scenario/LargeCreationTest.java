package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.route.Body;
import dev.hopmail.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A first message of megabytes on small heaps. Each host is a district. */
class LargeCreationTest {
    private static final String LARGE = "x".repeat(3_000_000);

    private final Rig rig = new Rig(2, 1, Tuning.DEFAULT);

    private void restartServersWith(int budget) {
        for (SimServer server : rig.cluster.servers()) {
            server.memory(budget);
            server.machine().kill();
            rig.cluster.restart(server.machine());
            rig.runSeconds(4);
        }
    }

    private void createLarge(String host) {
        rig.create("parent", "host-1");
        rig.on("create", (turn, _) -> turn.create("child", Rig.TYPE, host, LARGE));
        rig.send("parent", "create");
    }

    @Test
    void oneThatIsRefusedIsSentEverMoreRarelyAndActsOnceThereIsRoom() {
        restartServersWith(10 << 20);
        List<Long> copies = new ArrayList<>();
        var _ = rig.drop(frame -> Rig.carries(frame, Body.Mail.class) && !copies.add(rig.world.now()));
        createLarge("host-2");

        rig.runSeconds(60);
        assertThat(copies).hasSizeBetween(3, 10);

        restartServersWith(256 << 20);
        assertThat(rig.awaitDiary("child", 1)).containsExactly(LARGE);
    }

    @Test
    void aNewAgentThatCannotLeaveADrainingHostRaisesAnAlert() {
        restartServersWith(14 << 20);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-2"), true)));
        rig.runSeconds(1);
        rig.await(rig.client.create("child", Rig.TYPE, "host-2", LARGE));

        rig.runSeconds(15);
        assertThat(rig.hostOf("child")).isEqualTo("host-2");
        assertThat(rig.alerts()).contains("unseated host-2");

        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.Drain(List.of("host-2"), false)));
        assertThat(rig.awaitDiary("child", 1)).containsExactly(LARGE);
        assertThat(rig.alerts()).doesNotContain("unseated host-2");
    }
}
