package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.DeviceRead;
import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.HostFilter;
import dev.hopmail.api.Message;
import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import dev.hopmail.api.Undeliverable;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler may change the bytes that it is given, and nothing else sees that. */
class OwnBytesTest {
    private static final StateKey<String> SEEN = StateKey.of("seen", String.class);

    private final FakeDevice meter = FakeDevice.storingIds();
    private final TestCluster cluster = TestCluster.builder()
            .agents(Relay.class, Ticker.class)
            .connector("meters", meter)
            .start();

    /** Its first run for each frame is abandoned, since its host has yet to fetch the list. */
    public static final class Relay implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.is(byte[].class)) {
                countDown(turn, message.payload());
                return;
            }
            byte[] frame = {10};
            switch (message.as(String.class)) {
                case "message" -> turn.send(turn.self(), frame);
                case "timer" -> turn.setTimer("frame", turn.now().plus(Duration.ofMillis(10)), frame);
                case "returned" -> turn.create("other", "NoSuchType", turn.host(), frame);
                default -> turn.read(DeviceRead.at(turn.host(), "meters", "m1", "frame"));
            }
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            countDown(turn, timer.payload());
        }

        @Override
        public void onUndeliverable(Turn turn, Undeliverable returned) {
            countDown(turn, returned.payload());
        }

        @Override
        public void onReading(Turn turn, DeviceReading reading) {
            countDown(turn, reading.value());
        }

        private static void countDown(Turn turn, Payload frame) {
            frame.bytes()[0]--;
            var _ = turn.hosts(HostFilter.all());
            turn.set(SEEN, "" + frame.bytes()[0]);
        }
    }

    public static final class Ticker implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.setTimer("tick", turn.now().plus(Duration.ofSeconds(1)), new byte[] {1});
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            String seen = turn.get(SEEN, "") + timer.payload().bytes()[0];
            turn.set(SEEN, seen);
            if (seen.length() < 4) {
                turn.setTimer("tick", turn.now().plus(Duration.ofSeconds(1)), timer.payload());
            }
            timer.payload().bytes()[0]++;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"message", "timer", "returned", "reading"})
    void anAbandonedRunLeavesNoTraceInItsInput(String input) {
        meter.setValue("m1", new byte[] {10});
        cluster.create("r", Relay.class);

        cluster.send("r", input);
        cluster.advance(Duration.ofSeconds(5));

        assertThat(cluster.get("r", SEEN)).contains("9");
    }

    @Test
    void aTimerFiresWithTheValueThatItWasSetWith() {
        cluster.create("t", Ticker.class);

        cluster.send("t", "start");
        cluster.advance(Duration.ofSeconds(6));

        assertThat(cluster.get("t", SEEN)).contains("1111");
    }
}
