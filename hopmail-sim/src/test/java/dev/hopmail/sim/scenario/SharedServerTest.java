package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.Shape;
import dev.hopmail.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each depot may take of a server adds up to no more than that server has. */
class SharedServerTest {
    private static final int MIB = 1 << 20;
    private static final int VALUE_BYTES = 17 * MIB;

    /** Each depot gains one large value while a server is down, which is given. */
    private static SimServer storeWhileOneIsDown(Rig rig) {
        SimServer absent = rig.cluster.servers().getLast();
        absent.machine().kill();
        byte[] value = new byte[VALUE_BYTES];
        rig.on("store", (turn, _) -> turn.set(StateKey.bytes("value"), value));
        for (String host : Shape.numberedHosts(6)) {
            rig.create(host, host);
            rig.await(rig.sender.ask(host, "store"));
        }
        rig.runSeconds(5);
        return absent;
    }

    private static void awaitValues(Rig rig, SimServer server) {
        rig.until(() -> rig.cluster.founding().depots().stream()
                .map(depot -> server.members().get(depot))
                .allMatch(depot -> depot != null && depot.service().footprint() > VALUE_BYTES));
    }

    @Test
    void aServerIsSentTheLargeValuesOfItsSnapshotsAFewAtATime() {
        Rig rig = new Rig(6, 1, Tuning.DEFAULT);
        SimServer absent = storeWhileOneIsDown(rig);
        // A snapshot that began just before the value was applied leaves it in the log. This write brings another.
        rig.on("pad", (turn, _) -> turn.set(StateKey.bytes("pad"), rig.noise(MIB / 2)));
        Shape.numberedHosts(6).forEach(host -> rig.await(rig.sender.ask(host, "pad")));
        rig.runSeconds(5);
        List<Integer> counts = new ArrayList<>();
        int[] ended = {0};
        rig.network.tap((_, _, frame, _) -> {
            // Only a snapshot that holds the value has so many pieces.
            if (frame instanceof LogFrame.SnapshotPiece piece && piece.number() >= 200) {
                if (piece.number() == 200) {
                    counts.add(counts.size() + 1 - ended[0]);
                }
                ended[0] += piece.last() ? 1 : 0;
            }
            return true;
        });

        rig.cluster.restart(absent.machine());

        awaitValues(rig, absent);
        assertThat(counts)
                .as("one from each other server")
                .hasSizeGreaterThan(2)
                .allMatch(count -> count <= 2);
    }

    @Test
    void transfersThatAreCutOffInsideLargeValuesGoOn() {
        Rig rig = new Rig(6, 1, Tuning.DEFAULT);
        SimServer absent = storeWhileOneIsDown(rig);
        Runnable mend = rig.drop(frame -> frame instanceof LogFrame.SnapshotPiece piece && piece.number() >= 200);
        rig.cluster.restart(absent.machine());
        rig.runSeconds(12);

        mend.run();

        awaitValues(rig, absent);
    }

    /** Growth stops just past the line or just short of it, by how the depots' turns fall. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.074})
    void depotsLeaveRoomForEachOtherOnAServerThatIsDown(double phase) {
        int budget = 40 * MIB;
        Rig rig = new Rig(9, 9, 1, Tuning.DEFAULT);
        rig.cluster.servers().forEach(server -> server.memory(budget));
        rig.cluster.servers().forEach(server -> server.machine().kill());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(10 + phase);
        Pair pair = depotsThatShareOneServer(rig.cluster.founding());
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("page " + turn.get(Rig.COUNT, 0)), new byte[MIB / 2]));
        pair.hosts().forEach(host -> rig.create(host, host));
        rig.cluster.servers().stream()
                .map(SimServer::machine)
                .filter(machine -> machine.name().equals(pair.server()))
                .forEach(machine -> machine.kill());
        rig.runSeconds(3);

        for (int i = 0; i < 70; i++) {
            for (String agent : pair.hosts()) {
                var _ = rig.sender.send(agent, "grow");
            }
            rig.runSeconds(0.25);
        }

        long pages = pair.hosts().stream()
                .mapToLong(host -> rig.inspect(host).turns())
                .sum();
        assertThat(pages * MIB / 2).isBetween(budget / 2L, (long) budget);
        assertThat(rig.alerts())
                .contains("memory group-" + rig.depotOf(pair.hosts().getFirst()));
    }

    /** A host of each depot. */
    private record Pair(List<String> hosts, String server) {}

    private static Pair depotsThatShareOneServer(Topology topology) {
        for (ClusterMap.Host one : topology.map().hosts()) {
            for (ClusterMap.Host other : topology.map().hosts()) {
                List<String> shared = new ArrayList<>(topology.members(one.depot()));
                shared.retainAll(topology.members(other.depot()));
                if (shared.size() == 1) {
                    return new Pair(List.of(one.name(), other.name()), shared.getFirst());
                }
            }
        }
        throw new AssertionError("no two depots share exactly one server");
    }
}
