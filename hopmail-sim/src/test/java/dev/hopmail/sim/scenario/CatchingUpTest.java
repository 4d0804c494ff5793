package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.LogStatus;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A member that lacks a long backlog is reported as behind, though that is only a few entries. A rolling restart waits for it. */
class CatchingUpTest {
    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");
    private final SimServer leader = rig.leaderOf(depot);
    private final SimServer follower = rig.cluster.servers().stream()
            .filter(server -> !server.equals(leader))
            .findFirst()
            .orElseThrow();

    CatchingUpTest() {
        rig.onDisksOf(depot, disk -> disk.snapshotEvery(Integer.MAX_VALUE));
        rig.create("a", "host-1");
        rig.await(rig.client.pause("a"));
    }

    private LogStatus log(SimServer server) {
        return server.members().get(depot).member().logStatus();
    }

    private void gatherBacklog() {
        Rig.numbered("x".repeat(500_000), 80).forEach(text -> rig.send("a", text));
    }

    private void assertItCatchesUp() {
        rig.until(() -> log(follower).appliedIndex() == log(leader).appliedIndex());
        rig.runSeconds(1);
        assertThat(rig.cluster.servers())
                .allMatch(server -> log(server).behind().isEmpty());
    }

    @Test
    void oneThatIsVerifiedButStillReplaysSaysSo() {
        gatherBacklog();
        long backlogEnd = log(leader).appliedIndex();
        follower.machine().kill();
        rig.cluster.restart(follower.machine());
        rig.until(() -> follower.members().containsKey(depot) && log(follower).verified());

        assertThat(log(follower).appliedIndex()).isLessThan(backlogEnd);
        assertThat(log(follower).behind()).containsExactly(follower.machine().name());
        assertItCatchesUp();
    }

    @Test
    void itsLeaderNamesOneThatIsBackInTouchButStillFetches() {
        AtomicBoolean cutOff = new AtomicBoolean(true);
        rig.network.tap(
                (_, to, frame, _) -> !(cutOff.get() && to.equals(follower.machine()) && frame instanceof LogFrame));
        gatherBacklog();
        rig.runSeconds(11);
        cutOff.set(false);
        assertThat(rig.world.runUntil(() -> log(leader).unheard().isEmpty(), 10 * World.SECOND))
                .isTrue();

        assertThat(log(leader).behind()).containsExactly(follower.machine().name());
        assertItCatchesUp();
    }
}
