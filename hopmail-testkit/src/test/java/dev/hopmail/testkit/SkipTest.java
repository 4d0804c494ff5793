package dev.hopmail.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.Timer;
import dev.hopmail.api.Turn;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkipTest {
    static final StateKey<Long> MINUTES_LATE = StateKey.of("late", Long.class);

    public static final class Poller implements Agent {
        @Override
        public void onMessage(Turn turn, Message message) {
            turn.setTimer("poll", Duration.ofSeconds(1));
        }

        @Override
        public void onTimer(Turn turn, Timer timer) {
            turn.set(MINUTES_LATE, Duration.between(timer.due(), turn.now()).toMinutes());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aTimerThatWasAboutToFireSeesTheNewTime(long seed) {
        TestCluster cluster =
                TestCluster.builder().agents(Poller.class).seed(seed).start();
        cluster.create("a", Poller.class, "host-1");
        cluster.send("a", "start");

        cluster.skip(Duration.ofMinutes(60).plusSeconds(30));

        assertThat(cluster.get("a", MINUTES_LATE)).contains(60L);
    }
}
