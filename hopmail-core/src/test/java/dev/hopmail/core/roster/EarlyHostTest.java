package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyHostTest {
    @Test
    void aHostMayDescribeItselfBeforeTheFirstMapHasCommitted() {
        ClusterMap map = Planner.across(
                "grid",
                List.of(
                        new Machine("a", "a", "north", 0, 1),
                        new Machine("x", "x", "north", 1, 0),
                        new Machine("b", "b", "east", 0, 1),
                        new Machine("c", "c", "west", 0, 1)),
                7400,
                Layout.DEFAULT,
                List.of());
        var wire = new LoneLeader.Wire(new Identity(Identity.Role.SERVER, "server-0"), new ArrayList<>());
        Identity host = new Identity(Identity.Role.HOST, map.hosts().getFirst().name());
        var describe = new SupervisorRequest.Describe(HostProfile.NONE);

        var _ = new LoneLeader(map, roster -> {
            roster.receive(wire, new RosterFrame.Relay(1, host, describe));
            var count = (RosterAnswer.Count) ((CallFrame.Return) wire.sent().removeFirst()).answer();
            roster.receive(wire, new RosterFrame.Relay(2, host, describe.following(count.count())));
        });

        assertThat(wire.sent()).containsExactly(CallFrame.Return.of(2, new ServerAnswer.Done()));
    }
}
