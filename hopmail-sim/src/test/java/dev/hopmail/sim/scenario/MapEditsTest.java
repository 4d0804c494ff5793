package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of a large map costs what changed. Six of its hosts run, and 2,000 more are only listed. */
class MapEditsTest {
    private final Rig rig = new Rig(5, 6, 2, Tuning.DEFAULT);
    private final RosterDesk roster = new RosterDesk(rig);
    private final List<Integer> pulseBytes = new ArrayList<>();

    @BeforeEach
    void listManyHosts() {
        ClusterMap.Host like = rig.cluster.founding().host("host-1");
        roster.ask(new RosterRequest.AddHosts(
                Rig.numbered("sub-", 2_000).stream()
                        .map(name -> new ClusterMap.Host(name, like.region(), name, like.depot(), false))
                        .toList(),
                false));
        rig.runSeconds(3);
        rig.network.tap((_, _, frame, bytes) -> {
            if (frame instanceof RosterFrame.Pulse pulse && pulse.map() != null) {
                pulseBytes.add(bytes);
            }
            return true;
        });
    }

    private void drain(int number) {
        roster.ask(new RosterRequest.Drain(List.of("sub-" + number), true));
    }

    private void assertAllHaveTheRostersMap() {
        ClusterMap map = roster.current().map();
        assertThat(rig.cluster.servers()).allMatch(server -> server.map().equals(map));
    }

    @Test
    void serversAndClientsGetOnlyTheEditAndOtherHostsNothing() {
        rig.await(rig.client.topology());
        List<Frame> wasteful = new ArrayList<>();
        rig.network.tap((_, _, frame, bytes) -> {
            if (frame instanceof DepotFrame.Redistricted || (frame instanceof CallFrame.Return && bytes > 200)) {
                wasteful.add(frame);
            }
            return true;
        });
        drain(1);
        rig.runSeconds(3);

        assertThat(rig.await(rig.client.topology()).host("sub-1").draining()).isTrue();
        assertThat(wasteful).isEmpty();
        assertThat(pulseBytes).hasSizeBetween(5, 10).allMatch(bytes -> bytes < 200);
        assertAllHaveTheRostersMap();
    }

    @Test
    void lostLateAndReorderedEditsAreMadeUpForWithoutTheWholeMap() {
        rig.network.weather(new Network.Weather(0.2, 0.3, 0.2, 100 * World.MILLI));
        IntStream.range(0, 30).forEach(this::drain);
        rig.network.weather(Network.Weather.CALM);
        rig.runSeconds(11);

        assertThat(pulseBytes).isNotEmpty().allMatch(bytes -> bytes < 4_000);
        assertAllHaveTheRostersMap();
    }

    @Test
    void aServerThatMissedMoreEditsThanAreKeptGetsTheWholeMap() {
        SimServer away = rig.cluster.servers().stream()
                .filter(server -> !server.members().containsKey(ClusterMap.ROSTER))
                .findFirst()
                .orElseThrow();
        Runnable mend = rig.isolate(away.machine());
        IntStream.range(0, 900).forEach(this::drain);
        rig.runSeconds(5);
        mend.run();
        rig.runSeconds(15);

        assertThat(pulseBytes).anyMatch(bytes -> bytes > 40_000);
        assertAllHaveTheRostersMap();
    }
}
