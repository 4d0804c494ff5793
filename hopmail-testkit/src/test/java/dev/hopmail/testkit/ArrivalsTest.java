package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Arrival;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The kit waits for an arrival, however long its agent takes to load. */
public class ArrivalsTest {
    private static final StateKey<String> CAUSE = StateKey.of("cause", String.class);

    public static final class Walker implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            if (message.as(String.class).equals("fill")) {
                turn.set(StateKey.bytes("waveform"), new byte[20 << 20]);
            } else {
                turn.send("nobody", "hello");
            }
        }

        @Override
        public void onArrival(Turn turn, Arrival arrival) {
            turn.set(CAUSE, arrival.cause().name());
        }
    }

    private final TestCluster cluster = TestCluster.start(Walker.class);

    @BeforeEach
    void fill() {
        cluster.create("walker", Walker.class, "host-1");
        cluster.send("walker", "fill");
    }

    /** Turns are counted first, since reading a large state lets time pass. */
    private void assertRecoveredByTheEndOfCrash() {
        long before = cluster.inspect("walker").turns();
        cluster.crash("host-1");

        assertThat(cluster.inspect("walker").turns()).isEqualTo(before + 1);
        assertThat(cluster.get("walker", CAUSE)).contains("RECOVERED");
    }

    @Test
    void afterACrash() {
        assertRecoveredByTheEndOfCrash();
    }

    @Test
    void alsoOfAnAgentWithAnAlert() {
        cluster.send("walker", "write");
        cluster.advance(Duration.ofSeconds(60));

        assertRecoveredByTheEndOfCrash();
    }
}
