package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.api.StateKey;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.world.Fiber;
import dev.hopmail.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Trouble that nobody was watching must still leave a trace, and name its cause. */
class ShortAlertsTest {
    private Rig rig = new Rig(
            3, 3, 2, 2, Tuning.DEFAULT, cluster -> cluster.servers().forEach(server -> server.memory(16 << 20)));

    @Test
    void aPauseThatEndsAtOnceIsAnEvent() {
        rig.create("crew", "host-1");
        rig.await(rig.client.pause("crew"));
        rig.await(rig.client.resume("crew"));

        assertThat(laterEvents()).containsSubsequence("paused crew", "alert-ended crew");
    }

    @Test
    void aShortWaitForAnUnknownReceiverIsAnEvent() {
        rig.on("arrival", (turn, _) -> turn.send("late", "hello"));
        rig.create("crew", "host-1");
        rig.until(() -> rig.alerts().contains("unknown-receiver crew"));
        rig.create("late", "host-1");

        assertThat(laterEvents()).contains("unknown-receiver crew");
    }

    @Test
    void soIsAShortBacklog() {
        rig = new Rig();
        rig.on(
                "flood",
                (turn, _) ->
                        IntStream.range(0, ReceiverQueue.BACKLOG_MESSAGES).forEach(_ -> turn.send("desk", "hello")));
        rig.create("crew", "host-1");
        rig.create("desk", "host-3");
        rig.send("crew", "flood");

        assertThat(laterEvents()).containsSubsequence("backlog crew", "alert-ended crew");
    }

    @Test
    void soIsAHopThatIsHeldJustTooLong() {
        rig.allowBlocking();
        rig.on("arrival", (turn, _) -> {
            if (turn.host().equals("host-1")) {
                turn.hop("host-2");
            }
        });
        rig.on("slow", (_, _) -> Fiber.sleep(10_300 * World.MILLI));
        rig.await(rig.client.create("crew", Rig.TYPE, "host-1", "slow"));
        rig.runSeconds(11);

        assertThat(laterEvents()).containsSubsequence("hop-held crew", "alert-ended crew");
    }

    @Test
    void soIsAnAttemptThatIsJustOverdue() {
        rig.breakerDelay = 7_500 * World.MILLI;
        rig.on(
                "open",
                (turn, _) ->
                        turn.effect(Effect.of("breaker", "breaker-7", "open").within(Duration.ofSeconds(1))));
        rig.create("crew", "host-1");
        rig.send("crew", "open");
        rig.runSeconds(8);

        assertThat(laterEvents()).containsSubsequence("failing-effect crew", "alert-ended crew");
    }

    @Test
    void soIsAHostsAlertOfAMoment() {
        rig.create("crew", "host-1");
        rig.machine("host-1").cutPower();
        rig.world.runUntil(() -> rig.alerts().contains("unseated host-1"), 30 * World.SECOND);
        assertThat(rig.alerts()).contains("unseated host-1");

        assertThat(laterEvents()).contains("unseated host-1");
    }

    @Test
    void aTurnThatIsLargerThanAllSpareRoomRaisesTheMemoryAlert() {
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("large"), new byte[14 << 20]));
        rig.create("crew", "host-1");
        rig.send("crew", "grow");
        rig.until(() -> rig.alerts().contains("memory-held crew"));

        assertThat(rig.alerts()).contains("memory group-" + rig.depotOf("host-1"));
    }

    private List<String> laterEvents() {
        rig.runSeconds(6);
        return rig.await(rig.client.events()).stream()
                .map(event -> event.kind() + " " + event.subject())
                .toList();
    }
}
