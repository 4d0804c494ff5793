package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeReadTest {
    private static final StateKey<byte[]> VALUE = StateKey.of("value", byte[].class);
    private static final int BYTES = 1_100_000;

    /** Readers that are turned away together come back together, so a depot must take several at a time. */
    @Test
    void anIdleDepotAnswersManyLargeReadsThatComeAtOnce() {
        Rig rig = new Rig();
        List<String> agents = Rig.numbered("a", 40);
        rig.on("store", (turn, _) -> turn.set(VALUE, new byte[BYTES]));
        for (String agent : agents) {
            rig.create(agent, "host-1");
            rig.await(rig.sender.ask(agent, "store"));
        }

        List<CompletableFuture<AgentState>> reads =
                agents.stream().map(rig.client::peek).toList();
        rig.runSeconds(3);

        assertThat(reads)
                .allSatisfy(read -> assertThat(read)
                        .isCompletedWithValueMatching(state -> state.get(VALUE).orElseThrow().length == BYTES));
    }
}
