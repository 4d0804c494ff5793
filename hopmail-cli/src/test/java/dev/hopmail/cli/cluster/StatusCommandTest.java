package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.operate.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandTest {
    @ParameterizedTest
    @CsvSource({"true, 0, drained", "true, 1, draining", "false, 0, draining"})
    void aHostIsDrainedOnlyOnceItsDepotKnows(boolean drainKnown, int agents, String word) {
        var host = new ClusterStatus.Host("host-1", "north", 2, true, true, true, drainKnown, agents, 0, 0);

        assertThat(StatusCommand.state(host)).isEqualTo("up, " + word);
    }

    @Test
    void theSumOfAgentsIncludesTheParked() {
        var busy = new ClusterStatus.Host("host-1", "north", 2, true, true, false, false, 5, 0, 0);
        var drained = new ClusterStatus.Host("host-2", "north", 2, true, true, true, true, 0, 2, 0);

        assertThat(StatusCommand.hostsAndAgents(List.of(busy, drained))).endsWith(", 7 agents");
    }
}
