package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.client.AgentInfo;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry says that a timer's turn passed only if it ran. */
class RetryOfTimerTest {
    private final Rig rig = new Rig();

    @BeforeEach
    void pauseOnATimer() {
        rig.on("arm", (turn, _) -> turn.setTimer("silence", Duration.ofMillis(100)));
        rig.on("beat", (turn, _) -> turn.setTimer("silence", Duration.ofHours(1)));
        rig.on("stop", (turn, _) -> turn.cancelTimer("silence"));
        rig.on("timer silence", (_, _) -> {
            throw new IllegalStateException("a bug");
        });
        rig.create("a", "host-1");
        rig.send("a", "arm");
        rig.until(() -> rig.inspect("a").phase() == AgentInfo.Phase.PAUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"beat", "stop"})
    void mailThatCancelsTheTimerOrSetsItAgainEndsTheRetryWithoutAPass(String mail) {
        rig.send("a", mail);

        assertThat(rig.await(rig.client.retryTurn("a"))).isFalse();
        assertThat(rig.diary("a")).containsExactly("arm", mail);
    }

    @Test
    void otherMailLeavesItToPass() {
        rig.send("a", "other");
        rig.on("timer silence", (_, _) -> {});

        assertThat(rig.await(rig.client.retryTurn("a"))).isTrue();
        assertThat(rig.diary("a")).contains("timer silence");
    }

    @Test
    void otherMailThatFailsOnceAndThenPassesIsNotTakenForIt() {
        AtomicBoolean failed = new AtomicBoolean();
        rig.on("other", (_, _) -> {
            if (!failed.getAndSet(true)) {
                throw new IllegalStateException("only once");
            }
        });
        rig.send("a", "other");

        assertThatThrownBy(() -> rig.await(rig.client.retryTurn("a"))).hasMessageContaining("paused again");
        assertThat(rig.diary("a")).containsExactly("arm", "other");
    }
}
