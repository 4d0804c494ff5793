package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.api.StateKey;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Lane;
import dev.hopmail.core.node.Link;
import dev.hopmail.sim.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LargeReadTest {
    private static final StateKey<byte[]> VALUE = StateKey.of("value", byte[].class);
    private static final int BYTES = 1_100_000;

    @Test
    void largeRepliesAndFailuresLeaveNoFasterThanTheirReaderTakesThem() {
        Rig rig = new Rig();
        rig.on("ask", (turn, _) -> turn.reply(new byte[BYTES]));
        rig.create("a", "host-1");
        Lane lane = rig.await(rig.client.openLane("ops", "a"));
        rig.await(rig.client.post(lane, 1, Payload.of("ask"), null));
        rig.await(rig.client.awaitReply(lane, 1));
        rig.await(rig.client.post(lane, 2, Payload.of(new byte[BYTES]), null));
        rig.until(() -> rig.inspect("a").phase() == AgentInfo.Phase.PAUSED);
        String failure = rig.await(rig.client.diagnose("a")).failure().id();
        SimProcess leader = rig.leaderOf(rig.depotOf("host-1")).machine().process();
        AtomicLong mostQueued = new AtomicLong();
        rig.network.tap((_, _, _, _) -> mostQueued.accumulateAndGet(leader.queuedBytes(), Math::max) >= 0);

        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            reads.add(rig.client.awaitReply(lane, 1));
            reads.add(rig.client.failure("a", failure));
        }
        reads.forEach(rig::await);

        assertThat(mostQueued.get()).isBetween((long) BYTES, Link.MOST_UNREAD_ANSWER_BYTES + 2L * BYTES);
    }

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
