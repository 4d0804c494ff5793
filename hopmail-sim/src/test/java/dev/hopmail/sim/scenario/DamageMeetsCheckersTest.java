package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.store.MemorySpill;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A spill file that turns out damaged at the worst moment gives the simulator's checks no false alarm. */
class DamageMeetsCheckersTest {
    private static final int BACKLOG = 200;
    private static final SpillDisk.Sizes TINY = new SpillDisk.Sizes(0, 1, 256, 4 << 10);

    private final Rig rig = new Rig(
            3, 3, 6, 2, Tuning.DEFAULT, cluster -> cluster.servers().forEach(server -> server.spillSizes(_ -> TINY)));
    private final AtomicBoolean struck = new AtomicBoolean();

    @BeforeEach
    void createAgents() {
        rig.create("relay", "host-1");
        rig.create("receiver", "host-3");
    }

    @Test
    void aTurnThatStopsItsLeaderHalfwayIsReportedBeforeItsMailIsHandled() {
        rig.on("relay", (turn, _) -> turn.send("receiver", "relayed"));
        Runnable release = rig.block("relay");
        for (int i = 1; i < BACKLOG; i++) {
            var _ = rig.sender.send("relay", "relay");
        }
        rig.send("relay", "relay");
        List<Long> early = new ArrayList<>();
        rig.cluster.observe(new Observer() {
            private long relayed;

            @Override
            public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] note) {
                if (agent.equals("relay")) {
                    // It is ahead by the turn that blocked.
                    relayed = Math.max(relayed, turn - 1);
                } else if (turn > relayed) {
                    early.add(turn);
                }
            }
        });

        damageDuring("TurnRules", "commit");
        release.run();

        rig.until(() -> rig.inspect("receiver").turns() > BACKLOG);
        assertThat(struck).isTrue();
        assertThat(early).isEmpty();
        assertThat(rig.handled("receiver")).isEqualTo(BACKLOG);
    }

    @Test
    void anAuditThatIsFirstToMeetTheDamageLetsTheRunGoOn() {
        Runnable release = rig.block("relay");
        var replies = Rig.numbered("question ", BACKLOG).stream()
                .map(text -> rig.sender.ask("relay", text))
                .toList();

        damageDuring("Depot", "audit");
        rig.until(struck::get);
        release.run();

        replies.forEach(rig::await);
        assertThat(rig.world.reached()).containsKey("an audit meets a damaged spill file");
        assertThat(rig.handled("relay")).isEqualTo(BACKLOG);
    }

    /** Spoils all of the leader's spill files, the first time that it uses one beneath that method. */
    private void damageDuring(String type, String method) {
        MemorySpill spill = rig.leaderOf(rig.depotOf("host-1")).spill();
        spill.onAccess(() -> {
            if (!struck.get() && isRunning(type, method)) {
                struck.set(true);
                spill.damage(new Random(1), 10);
            }
        });
    }

    private static boolean isRunning(String type, String method) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("." + type)
                        && frame.getMethodName().equals(method)));
    }
}
