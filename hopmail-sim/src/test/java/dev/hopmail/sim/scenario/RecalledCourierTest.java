package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.Broadcast;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import dev.hopmail.core.uplink.HostFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecalledCourierTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecallOfItsStartDoesNotStrandIt(boolean discard) {
        rig.create("a", "host-1");
        Runnable mend = rig.drop(frame -> Rig.carries(frame, Body.Mail.class));
        for (String id : Rig.numbered("storm", 4)) {
            rig.await(rig.client.broadcast(id, AgentFilter.all().ofType(Rig.TYPE), id));
            rig.runSeconds(1);
            rig.await(rig.client.recall("broadcast/" + id, null, discard));
        }
        mend.run();
        rig.runSeconds(10);

        assertThat(rig.diary("a")).containsExactlyInAnyOrderElementsOf(Rig.numbered("storm", 4));
    }

    @Test
    void aRecallThatTakesBackAReportLeavesTheCourierAtWork() {
        Rig.numbered("a", 400).stream()
                .map(name -> rig.client.create(name, Rig.TYPE, "host-1", null))
                .toList()
                .forEach(rig::await);
        Runnable mend = rig.drop(frame ->
                Rig.carries(frame, Body.Mail.class) && ((Envelope) frame).to().equals("broadcast/storm"));
        Broadcast begun =
                rig.await(rig.client.broadcast("storm", AgentFilter.all().ofType(Rig.TYPE), "x".repeat(15_000)));
        rig.until(() -> rig.handled("a0") > 0 || rig.handled("a1") > 0);
        Runnable wake = rig.network.hold(HostFrame.Turned.class::isInstance);
        rig.runSeconds(0.5);
        assertThat(rig.await(rig.client.broadcastStatus("storm")).sent()).isZero();
        rig.await(rig.client.recall(begun.couriers().getFirst(), null, false));
        wake.run();
        mend.run();
        rig.until(() -> rig.await(rig.client.broadcastStatus("storm")).done());

        assertThat(rig.await(rig.client.broadcastStatus("storm")).sent()).isEqualTo(400);
    }
}
