package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Lane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import org.junit.jupiter.api.Test;

/** Callers of an agent that is soon gone, to another district or for good. */
class ShortStayTest {
    private final Rig rig = new Rig();

    private Lane sendOnlyJob() {
        rig.create("a", "host-1");
        rig.on("job", (turn, _) -> {
            turn.reply("done");
            turn.retire();
        });
        Lane lane = rig.await(rig.client.openLane("ops/lane", "a"));
        rig.await(rig.client.post(lane, 1, Payload.of("job"), null));
        return lane;
    }

    private Receipt postAgain(long number) {
        return rig.await(rig.client
                .post(rig.await(rig.client.openLane("ops/lane", "a")), number, Payload.of("job"), null)
                .exceptionally(Receipt::of));
    }

    @Test
    void aRetiredAgentsReplyAndReceiptsLastHalfAMinute() {
        Lane lane = sendOnlyJob();
        rig.runSeconds(29);

        assertThat(rig.await(rig.client.awaitReply(lane, 1))).contains(Payload.of("done"));
        assertThat(postAgain(1).status()).isEqualTo(Receipt.Status.DUPLICATE);
        assertThat(postAgain(2).problem()).isEqualTo(Problem.RETIRED);
    }

    @Test
    void itsHomeThenStillSaysWhatWasSaved() {
        Lane lane = sendOnlyJob();
        rig.runSeconds(60);
        rig.until(() -> rig.copies() == 0);

        assertThat(Calling.problem(rig, rig.client.awaitReply(lane, 1))).isEqualTo(Problem.TOO_OLD);
        assertThat(postAgain(1).detail()).contains("was saved");
        assertThat(postAgain(2).problem()).isEqualTo(Problem.RETIRED);
        assertThat(Calling.problem(rig, rig.client.openLane("ops/other", "a"))).isEqualTo(Problem.RETIRED);
    }

    @Test
    void aReadEndsThoughItsAgentNeverStaysToEmptyItsMailbox() {
        rig.create("a", "host-1");
        rig.allowBlocking();
        rig.on("hop", (turn, host) -> {
            Fiber.sleep(20 * World.MILLI);
            turn.hop(host.machine().name().equals("host-1") ? "host-3" : "host-1");
            turn.send("a", "hop");
        });
        Rig.numbered("", 20).stream()
                .map(_ -> rig.sender.send("a", "hop"))
                .toList()
                .forEach(rig::await);

        AgentState state = rig.await(rig.client.read("a"));

        assertThat(state.get(Rig.COUNT).orElseThrow()).isGreaterThanOrEqualTo(20);
    }
}
