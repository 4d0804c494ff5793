package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerAnswer.MemberStatus;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.world.World;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a client's status says of a large cluster. */
final class RollCallTest {
    @Test
    void serversAreNotTakenForDownWhenTheCallerIsSlowToReachMostOfThem() {
        Rig rig = new Rig(42, 42, 1, Tuning.DEFAULT);
        rig.runSeconds(3);
        var map = rig.await(rig.client.topology()).map();
        var status = rig.client.status(map);
        AtomicInteger accounts = new AtomicInteger();
        Runnable mend = rig.network.hold(frame -> frame instanceof CallFrame.Return reply
                && reply.answer() instanceof ServerAnswer.Accounts
                && accounts.incrementAndGet() > 3);
        rig.world.after(3 * World.SECOND, mend);

        assertThat(rig.await(status).stream().map(MemberStatus::server).distinct())
                .hasSameSizeAs(rig.cluster.servers());
    }
}
