package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Message;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** However a handler fails, the test that pauses its agent fails too. */
public class PausesTest {
    public static final class Faulty implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            switch (message.as(String.class)) {
                case "hop" -> turn.hop("host-5");
                case "report" -> turn.setTimer("report", Duration.ofSeconds(5));
                case "chatter" -> turn.setTimer("chatter", Duration.ofMillis(100));
                default -> {}
            }
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            if (timer.name().equals("report")) {
                throw new IllegalStateException("a bug in the report");
            }
            turn.send("watcher", "reading");
            turn.setTimer("chatter", Duration.ofMillis(100));
        }

        @Override
        public void onArrival(Turn turn, Arrival arrival) {
            if (arrival.cause() == Arrival.Cause.HOPPED) {
                throw new IllegalStateException("a bug in the arrival");
            }
        }
    }

    private final TestCluster cluster = TestCluster.start(Faulty.class);

    @Test
    void turnsThatPassMeanwhileDoNotHideAFailure() {
        cluster.create("watcher", Faulty.class, "host-1");
        cluster.create("meter", Faulty.class, "host-3");
        cluster.send("watcher", "report");

        assertThatThrownBy(() -> {
                    cluster.send("meter", "chatter");
                    cluster.advance(Duration.ofSeconds(30));
                })
                .hasRootCauseMessage("a bug in the report");
    }

    @Test
    void aSendWaitsOutTheAttemptsOfAFailingArrival() {
        cluster.create("walker", Faulty.class, "host-1");

        assertThatThrownBy(() -> cluster.send("walker", "hop")).hasRootCauseMessage("a bug in the arrival");
    }
}
