package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.client.Lane;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Around the line where memory is short, a wait either ends or has an alert that names its cause. */
class EdgeOfMemoryTest {
    private static final int BUDGET = 32 << 20;

    private final Rig rig = new Rig(2, 1, Tuning.DEFAULT);

    @BeforeEach
    void shrinkServers() {
        rig.cluster.servers().forEach(server -> server.withoutSpill().memory(BUDGET));
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(10);
    }

    private long spare() {
        int depot = rig.depotOf("host-1");
        return rig.leaderOf(depot).members().get(depot).member().headroom().spare();
    }

    @Test
    void mailThatAShortageParkedReachesABusyAgentOnceMemoryIsNoLongerShort() {
        rig.allowBlocking();
        rig.on("work", (turn, _) -> {
            Fiber.sleep(100 * World.MILLI);
            turn.send(turn.self(), "work");
        });
        rig.on("write", (turn, _) -> turn.send("busy", WaitsEndTest.padded("letter", 20_000)));
        rig.create("busy", "host-1");
        rig.create("writer", "host-2");
        rig.send("busy", "work");
        List<String> ballast = Rig.numbered("ballast-", 2);
        for (String agent : ballast) {
            rig.create(agent, "host-1");
            rig.await(rig.client.pause(agent));
        }
        fill("ballast-0", BUDGET / 128);
        fill("ballast-1", 0);
        rig.send("writer", "write");
        rig.runSeconds(3);
        assertThat(rig.inspect("writer").outbox()).isOne();

        rig.await(rig.client.purge("ballast-1"));
        rig.runSeconds(20);

        assertThat(spare()).isBetween(0L, BUDGET / 32L);
        assertThat(rig.inspect("writer").outbox()).isZero();
    }

    /** Until less than that is spare. */
    private void fill(String agent, long spareBytes) {
        while (spare() >= spareBytes) {
            rig.await(rig.sender.send(agent, new byte[spare() > 2 << 20 ? 400_000 : 60_000]));
        }
    }

    private Lane askBoard(int screen) {
        Lane lane = rig.await(rig.client.openLane("ops/screen/" + screen, "board"));
        rig.await(rig.client.post(lane, 1, Payload.of("show"), null));
        return lane;
    }

    @Test
    void aReplyStaysWhileMemoryIsShortThoughItsLeaderHasGivenItBefore() {
        rig.create("board", "host-1");
        rig.on("show", (turn, _) -> turn.reply(new byte[400_000]));
        Lane lane = askBoard(0);
        // For all that the leader knows, this answer was lost.
        rig.await(rig.client.awaitReply(lane, 1));
        rig.create("ballast", "host-1");
        rig.await(rig.client.pause("ballast"));
        fill("ballast", 0);

        rig.runSeconds(30);

        assertThat(rig.await(rig.client.awaitReply(lane, 1))).isPresent();
    }

    @Test
    void theAlertSaysWhenRepliesFillMemory() {
        rig.create("board", "host-1");
        rig.on("show", (turn, _) -> turn.reply(new byte[400_000]));
        for (int i = 0; spare() > 1 << 20; i++) {
            askBoard(i);
            rig.runSeconds(0.1);
        }
        rig.create("ballast", "host-1");
        rig.await(rig.client.pause("ballast"));
        fill("ballast", 0);

        assertThat(rig.depots())
                .flatMap(DepotStatus::alerts)
                .anySatisfy(alert -> assertThat(alert.detail())
                        .containsPattern("board has \\d+ MiB, mostly the replies that its lanes remember"));
    }
}
