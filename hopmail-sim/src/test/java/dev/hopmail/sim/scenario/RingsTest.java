package dev.hopmail.sim.scenario;

import static dev.hopmail.sim.scenario.WaitsEndTest.padded;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.core.call.Counter;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Agents that write to each other in cycles never wait for each other, however long their queues get. */
class RingsTest {
    private static final int TOKEN_BYTES = 1 << 20;

    private final Rig rig = new Rig();

    /** Each order sends one token round the ring, back to the agent that has the orders. */
    private void startRing(int members, int orders) {
        for (int i = 0; i < members; i++) {
            rig.create("ring-" + i, "host-" + (1 + 2 * i));
            int next = i + 1;
            rig.on(
                    i == 0 ? "order" : "token " + i,
                    (turn, _) -> turn.send("ring-" + next % members, padded("token " + next, TOKEN_BYTES)));
        }
        rig.await(rig.client.pause("ring-0"));
        Stream.generate(() -> rig.sender.send("ring-0", "order"))
                .limit(orders)
                .toList()
                .forEach(rig::await);
        rig.await(rig.client.resume("ring-0"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRingFinishesMoreOrdersThanItsQueuesHold(int members) {
        int orders = 64 * members + 16;
        startRing(members, orders);

        assertThat(rig.awaitDiary("ring-0", 2 * orders)).hasSize(2 * orders);
        assertThat(rig.alerts()).isEmpty();
    }

    @Test
    void aRingSurvivesANewLeaderAndAMove() {
        startRing(2, 144);
        rig.until(() -> rig.diary("ring-0").size() > 40);
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        rig.move("ring-1", "host-5");

        assertThat(rig.awaitDiary("ring-0", 288)).hasSize(288);
    }

    @Test
    void aMemberThatNeverRestsAndChangesDistrictHandlesAllItsOrders() {
        rig.on("timer tick", (turn, _) -> turn.setTimer("tick", Duration.ofMillis(500)));
        rig.on("token 2", (turn, _) -> turn.setTimer("tick", Duration.ofMillis(500)));
        startRing(2, 144);

        for (int i = 0; i < 8; i++) {
            rig.runSeconds(15);
            var _ = rig.client.move("ring-0", i % 2 == 0 ? "host-5" : "host-1");
        }

        assertThat(rig.diary("ring-0")).filteredOn("order"::equals).hasSize(144);
    }

    @Test
    void aRingDrainsThoughSomeOfItsMailLeavesForALongQueue() {
        rig.on("token 2", (turn, _) -> turn.send("absent", "one more"));
        rig.on("arrival", (turn, _) -> {
            if (turn.self().equals("ring-0")) {
                Rig.numbered("", Limits.OUTBOX_MESSAGES).forEach(text -> turn.send("absent", text));
            }
        });
        startRing(2, 144);
        rig.runSeconds(20);

        assertThat(rig.awaitDiary("ring-0", 288)).hasSize(288);
    }

    @Test
    void aChainThatEndsAtAPausedAgentLeavesAllItsMailInThatMailbox() {
        rig.on("token 2", (turn, _) -> turn.send("archive", padded("kept", TOKEN_BYTES)));
        rig.create("archive", "host-6");
        rig.await(rig.client.pause("archive"));
        rig.create("ring-2", "host-5");
        rig.create("ring-1", "host-3");
        rig.on("order", (turn, _) -> turn.send("ring-2", padded("token 2", TOKEN_BYTES)));
        Stream.generate(() -> rig.sender.send("ring-1", "order"))
                .limit(120)
                .toList()
                .forEach(rig::await);
        rig.runSeconds(5);
        long loads = rig.count(Counter.AGENTS_LOADED);
        rig.runSeconds(45);

        assertThat(rig.count(Counter.AGENTS_LOADED)).isEqualTo(loads);
        assertThat(List.of("ring-1", "ring-2"))
                .allSatisfy(name -> assertThat(rig.inspect(name).outbox()).isZero());
        assertThat(rig.inspect("archive").mailbox()).isEqualTo(120);
    }

    @Test
    void agentsWithLongOutboxesDoNotKeepTheirHostsRoomForMail() {
        rig.create("bystander", "host-1");
        rig.on("sample", (turn, _) -> {
            for (int i = 0; i < Limits.OUTBOX_MESSAGES; i++) {
                turn.send("archive", "a");
            }
        });
        rig.on("upload", (turn, _) -> turn.send("archive", "b"));
        List<String> uploaders = Rig.numbered("uploader-", 8);
        for (String uploader : uploaders) {
            rig.create(uploader, "host-1");
            rig.await(rig.sender.ask(uploader, "sample"));
            rig.await(rig.sender.send(uploader, padded("upload", Limits.MESSAGE_BYTES)));
        }
        rig.await(rig.sender.send("bystander", padded("large", 100_000)));
        assertThat(rig.awaitDiary("bystander", 1)).containsExactly("large");

        uploaders.forEach(name -> assertThat(rig.awaitDiary(name, 2)).containsExactly("sample", "upload"));
    }
}
