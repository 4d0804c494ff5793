package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.SimNode;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that wakes from a pause may hear of its successor's entries before its followers' old acknowledgments. */
class LateConfirmationTest {
    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");

    private void tellOfALaterTerm(SimServer leader) {
        long term = leader.members().get(depot).member().term();
        Landmark later = new Landmark(new LogPosition(1_000_000, term + 1), 1, 1);
        ClusterMap.Server target =
                rig.cluster.founding().server(leader.machine().name());
        SimNode witness = rig.leaderOf(rig.home()).members().get(rig.home()).thread();
        witness.execute(
                () -> witness.connect(target.name(), target.address(), depot).send(new GroupFrame.Scouting(later)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadThatAwaitedThemRunsOnlyIfItsServiceStillLeads(boolean replaced) {
        rig.create("a", "host-1");
        SimServer leader = rig.leaderOf(depot);
        SimServer.Running running = leader.members().get(depot);
        Runnable acknowledge = rig.network.hold(LogFrame.Ack.class::isInstance);
        AtomicBoolean ran = new AtomicBoolean();
        running.thread().execute(() -> running.member().confirm(() -> ran.set(true)));
        rig.runSeconds(0.05);
        if (replaced) {
            tellOfALaterTerm(leader);
        }
        rig.runSeconds(0.1);
        assertThat(running.member().leading()).isEqualTo(!replaced);

        acknowledge.run();
        rig.runSeconds(0.1);

        assertThat(ran.get()).isEqualTo(!replaced);
    }
}
