package dev.hopmail.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Message;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.testkit.FakeDevice;
import dev.hopmail.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The figures are the manual's, written out so that a changed constant shows. */
public class LimitsTest {
    private static final int MIB = 1 << 20;

    /** Asks for more of one thing until a call throws. */
    public static final class Glutton implements Agent {
        static final StateKey<Integer> OUTCOMES = StateKey.of("outcomes", Integer.class);

        public record Got(int count, String refusal) {}

        @Override
        public void onMessage(Turn turn, Message message) {
            String thing = message.is(String.class) ? message.as(String.class) : "";
            int count = 0;
            try {
                for (; !thing.isEmpty() && count < 30_000; count++) {
                    switch (thing) {
                        case "state" ->
                            turn.set(StateKey.bytes("key-" + turn.keys().size()), new byte[MIB]);
                        case "timers" -> turn.setTimer("timer-" + count, Duration.ofDays(1));
                        case "effects" -> turn.effect(Effect.at(turn.host(), "device", "breaker-" + count, true));
                        default -> turn.remove(StateKey.bytes(writeKey(turn, "k".repeat(count + 1))));
                    }
                }
            } catch (IllegalArgumentException e) {
                turn.reply(new Got(count, e.getMessage()));
            }
        }

        private static String writeKey(Turn turn, String name) {
            turn.set(StateKey.bytes(name), new byte[1]);
            return name;
        }

        @Override
        public void onOutcome(Turn turn, Outcome outcome) {
            turn.set(OUTCOMES, turn.get(OUTCOMES, 0) + 1);
        }
    }

    private final FakeDevice device = FakeDevice.storingIds();
    private final TestCluster cluster = TestCluster.builder()
            .agents(Glutton.class)
            .connector("device", device)
            .start();

    @BeforeEach
    void create() {
        cluster.create("glutton", Glutton.class, "host-1");
    }

    private void expect(String thing, int count, int limit) {
        Glutton.Got got = cluster.ask("glutton", thing, Glutton.Got.class);
        assertThat(got.count()).isEqualTo(count);
        assertThat(got.refusal()).contains(String.valueOf(limit));
    }

    @Test
    void aTurnHolds24MiBAndAState64WithTheirKeysAndAllOfItHops() {
        expect("state", 23, 24 * MIB);
        expect("state", 23, 24 * MIB);
        expect("state", 17, 64 * MIB);
        cluster.move("glutton", "host-6");
        assertThat(cluster.read("glutton").values()).hasSize(63);
    }

    @Test
    void anAgentHas10000Timers() {
        expect("timers", 10_000, 10_000);
        cluster.move("glutton", "host-6");
        assertThat(cluster.inspect("glutton").timers()).isEqualTo(10_000);
    }

    @Test
    void anAgentHas10000UnfinishedEffects() {
        expect("effects", 10_000, 10_000);
        cluster.advance(Duration.ofMinutes(1));
        assertThat(device.actions()).hasSize(10_000);
        assertThat(cluster.get("glutton", Glutton.OUTCOMES)).contains(10_000);
    }

    @Test
    void aNameOrKeyHas200Characters() {
        expect("keys", 200, 200);
        cluster.create("n".repeat(200), Glutton.class);
        assertThatThrownBy(() -> cluster.create("n".repeat(201), Glutton.class)).hasMessageContaining("200");
    }

    @Test
    void aMessageHas4MiBAndALargerOneDoesNotHoldUpTheNext() {
        var sender = cluster.client().sender("ops/limits");
        Receipt over =
                cluster.await(sender.send("glutton", new byte[4 * MIB + 1]).exceptionally(Receipt::of));
        assertThat(over.status()).isEqualTo(Receipt.Status.REFUSED);
        assertThat(over.problem()).isEqualTo(Problem.INVALID);
        assertThat(over.detail()).contains(String.valueOf(4 * MIB));
        assertThat(cluster.await(sender.send("glutton", new byte[4 * MIB]).exceptionally(Receipt::of))
                        .status())
                .isEqualTo(Receipt.Status.SAVED);
    }
}
