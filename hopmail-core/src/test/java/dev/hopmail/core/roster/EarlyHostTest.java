package dev.hopmail.core.roster;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.HostProfile;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.group.Gathering;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.Headroom;
import dev.hopmail.core.group.OpenEntry;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.MemoryBudget;
import dev.hopmail.core.node.Observer;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.core.roster.state.RosterRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

class EarlyHostTest {
    @Test
    void aHostMayDescribeItselfBeforeTheFirstMapHasCommitted() {
        ClusterMap map = Planner.across(
                "grid",
                List.of(
                        new Machine("a", "a", "north", 0, 1), new Machine("x", "x", "north", 1, 0),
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
