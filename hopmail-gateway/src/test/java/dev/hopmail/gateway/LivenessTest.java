package dev.hopmail.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.supervisor.Watchdog.Verdict;
import dev.hopmail.gateway.http.HttpProblem;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LivenessTest {
    @Test
    void onlyAStuckLoopAsksForARestart() {
        assertThat(Gateway.liveness(null)).isEqualTo("alive");
        assertThat(Gateway.liveness(new Verdict(0, List.of(), List.of()))).isEqualTo("alive");
        assertThat(Gateway.liveness(new Verdict(0, List.of(), List.of(4)))).isEqualTo("commits-stalled");
        assertThatThrownBy(() -> Gateway.liveness(new Verdict(0, List.of(4), List.of())))
                .isInstanceOf(HttpProblem.class)
                .hasMessageContaining("restart it");
    }
}
