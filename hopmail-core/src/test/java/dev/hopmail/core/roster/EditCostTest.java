package dev.hopmail.core.roster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.ClusterMap.Host;
import dev.hopmail.core.cluster.ClusterMap.Server;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.protocol.DistrictFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An edit of one host costs about the same in a fleet of any size. The measure of work is the heap that it allocates. */
class EditCostTest {
    private static final int DEPOTS = 140;

    private static ClusterMap fleet(int servers, int districtSize) {
        return Planner.plan(
                "grid",
                IntStream.range(0, servers)
                        .mapToObj(i -> new Server("server-" + i, "s" + i + ":7400", "region-" + i % 5, "s" + i))
                        .toList(),
                IntStream.range(0, DEPOTS * districtSize)
                        .mapToObj(i -> new Host("host-" + i, "region-" + i % 5, "m" + i, 0, false))
                        .toList(),
                new Layout(districtSize, 3, 5, 0, 0, false),
                List.of());
    }

    /** The least of several, since the first ones load classes and fill caches. */
    private static long bytesFor(IntConsumer edit) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        return IntStream.range(0, 5)
                .mapToLong(i -> {
                    long before = threads.getCurrentThreadAllocatedBytes();
                    edit.accept(i);
                    return threads.getCurrentThreadAllocatedBytes() - before;
                })
                .min()
                .orElseThrow();
    }

    /** A list of references to the larger fleet's hosts would take 80 kB. */
    private static void assertAboutAsCheapWithTenTimesTheHosts(Function<ClusterMap, IntConsumer> edits) {
        long small = bytesFor(edits.apply(fleet(10, 14)));
        long large = bytesFor(edits.apply(fleet(10, 143)));

        assertThat(large - small).isLessThan(40_000);
    }

    @Test
    void aServerTakesADrainWithoutAPassOverHostsOrServers() {
        Topology topology = new Topology(fleet(200, 143));
        ClusterMap map = topology.map();

        assertThat(bytesFor(i -> topology.edited(map.withLists(
                                List.of(),
                                List.of(),
                                List.of(map.hosts().get(i).withDraining(true)),
                                List.of(),
                                List.of())
                        .numbered(map.version() + 1))))
                .isLessThan(30_000);
    }

    @Test
    void theRosterDrainsAHostWithoutAPassOverTheOthers() {
        assertAboutAsCheapWithTenTimesTheHosts(map -> {
            LoneLeader leader = new LoneLeader(map);
            return i -> obey(leader, new RosterRequest.Drain(List.of("host-" + i), true));
        });
    }

    @Test
    void theRosterAddsAHostWithoutAPassOverTheOthers() {
        assertAboutAsCheapWithTenTimesTheHosts(map -> {
            LoneLeader leader = new LoneLeader(map);
            return i -> obey(
                    leader,
                    new RosterRequest.AddHosts(List.of(new Host("new-" + i, "region-0", "n" + i, 0, false)), false));
        });
    }

    private static void obey(LoneLeader leader, RosterRequest.Change change) {
        assertThat(leader.ask(change)).isEqualTo(new ServerAnswer.Done());
    }

    @Test
    void movesThatEndWithinMomentsOfEachOtherShareEdits() {
        LoneLeader leader = new LoneLeader(fleet(200, 14));
        int depot = new Topology(leader.map()).depots().getLast();
        obey(
                leader,
                new RosterRequest.MoveHosts(
                        IntStream.range(0, 100).mapToObj(i -> "host-" + i).toList(), depot));
        long before = leader.version();
        LoneLeader.Wire wire =
                new LoneLeader.Wire(new Identity(Identity.Role.SERVER, "server-0"), depot, new ArrayList<>());

        for (Host host : new Topology(leader.map()).movingHosts()) {
            leader.roster.receive(wire, new DistrictFrame.Moved(host.name(), host.moveVersion()));
            leader.passTicks(1);
        }
        leader.passTicks(20);

        assertThat(new Topology(leader.map()).movingHosts()).isEmpty();
        assertThat(leader.version() - before).isBetween(1L, 6L);
    }
}
