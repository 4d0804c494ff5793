package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.UnreadableMessage;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.FeedRecord;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Source;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One bad message need not stop an agent. */
public class RejectionTest {
    private static final StateKey<Integer> SUM = StateKey.of("sum", Integer.class);
    private static final StateKey<Integer> BAD = StateKey.of("bad", Integer.class);
    private static final StateKey<String> HEARD = StateKey.of("heard", String.class);
    private static final Payload EXTRA_FIELD = new Payload(
            "Reading", Payload.forOutside(Map.of("volts", 1, "phase", 2)).bytes());

    record Reading(int volts) {}

    /** Has no hook. */
    public static class Strict implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            int sum = turn.get(SUM, 0);
            turn.set(SUM, -1);
            turn.setTimer("stray", Duration.ZERO);
            turn.emit("seen", sum);
            int volts = message.as(Reading.class).volts();
            turn.cancelTimer("stray");
            turn.set(SUM, sum + volts);
            switch (volts) {
                case -1 -> turn.reject("x".repeat(5_000));
                case -2 -> throw new AssertionError("an error");
                case -3 -> turn.get(StateKey.of("sum", Reading.class));
                default -> {}
            }
            turn.reply(sum + volts);
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            turn.set(SUM, -1);
        }
    }

    /** Has the manual's hook, and tells agents too. */
    public static final class Lenient extends Strict {
        @Override
        public void onFailure(Turn turn, Message message, Exception error) {
            turn.set(BAD, turn.get(BAD, 0) + 1);
            if (error instanceof UnreadableMessage) {
                turn.reply("no");
                turn.reject(error.getMessage());
            }
        }
    }

    /** Passes outside mail on, and keeps the answer. */
    public static final class Relay implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.fromOutside()) {
                turn.send("a", message.payload());
            } else {
                turn.set(HEARD, message.as(String.class));
            }
        }
    }

    private final TestCluster cluster = TestCluster.builder()
            .agents(Strict.class, Lenient.class, Relay.class)
            .allowPauses()
            .start();

    @Test
    void aHookRejectsAnUnreadableMessageAndNothingOfTheFailedRunIsLeft() {
        cluster.create("a", Lenient.class);
        cluster.send("a", new Reading(2));

        assertThatThrownBy(() -> cluster.ask("a", EXTRA_FIELD, String.class))
                .hasMessageContaining("phase")
                .isInstanceOfSatisfying(
                        HopmailException.class, e -> assertThat(e.problem()).isEqualTo(Problem.REJECTED));

        assertThat(cluster.ask("a", new Reading(3), Integer.class)).isEqualTo(5);
        assertThat(cluster.get("a", BAD)).contains(1);
        assertThat(cluster.emitted("seen", Integer.class)).containsExactly(0, 2);
        assertThat(cluster.rejected()).singleElement().satisfies(record -> {
            assertThat(record.value()).isEqualTo(EXTRA_FIELD);
            assertThat(record.detail("sender")).isEqualTo("@ops/test");
            assertThat(record.detail("reason")).contains("phase");
        });
        assertThat(cluster.await(cluster.client().diagnose("a")).skipped()).isEmpty();
    }

    @Test
    void aMessageThatIsOnlyNullIsUnreadable() {
        cluster.create("a", Lenient.class);

        cluster.send("a", new Payload("Reading", "null".getBytes(StandardCharsets.UTF_8)));

        assertThat(cluster.rejected())
                .singleElement()
                .satisfies(record -> assertThat(record.detail("reason")).contains("null"));
    }

    @Test
    void aSendingAgentInAnotherDistrictGetsTheHooksReply() {
        cluster.create("a", Lenient.class, "host-1");
        cluster.create("relay", Relay.class, "host-5");

        cluster.send("relay", EXTRA_FIELD);

        assertThat(cluster.get("relay", HEARD)).contains("no");
        assertThat(cluster.rejected()).extracting(FeedRecord::value).containsExactly(EXTRA_FIELD);
    }

    @Test
    void withoutAHookTheAgentIsPaused() {
        cluster.create("a", Strict.class);

        cluster.send("a", EXTRA_FIELD);

        assertPausedWithItsMessage("a");
    }

    @Test
    void anErrorAndUnreadableStateStillPauseItAndTheHooksWritesDoNotCount() {
        for (int volts : List.of(-2, -3)) {
            cluster.create("a" + volts, Lenient.class);

            cluster.send("a" + volts, new Reading(volts));

            assertPausedWithItsMessage("a" + volts);
        }
    }

    private void assertPausedWithItsMessage(String agent) {
        assertThat(cluster.inspect(agent).phase()).isEqualTo(AgentInfo.Phase.PAUSED);
        assertThat(cluster.await(cluster.client().peek(agent)).values()).isEmpty();
        assertThat(cluster.rejected()).isEmpty();
    }

    @Test
    void aHandlerMayRejectAndTheRestOfItsTurnCommits() {
        cluster.create("a", Strict.class);

        cluster.send("a", new Reading(-1));

        assertThat(cluster.get("a", SUM)).contains(-1);
        assertThat(cluster.rejected().getFirst().detail("reason")).hasSize(Limits.DETAIL_CHARS);
    }

    @Test
    void aSourcesRecordIsRejectedOnceAndTheLargestIsCut() {
        cluster.create("a", Lenient.class);
        Source source = cluster.source("meters").neverRestarts();

        for (int copy = 0; copy < 2; copy++) {
            cluster.deliver(source.send("a", 7, cluster.now(), new Payload("Reading", new byte[Limits.MESSAGE_BYTES])));
        }

        assertThat(cluster.rejected()).singleElement().satisfies(record -> {
            assertThat(record.value().bytes()).hasSize(Limits.EMIT_BYTES);
            assertThat(record.detail("cut")).isEqualTo("Reading of 4194304 bytes");
        });
    }
}
