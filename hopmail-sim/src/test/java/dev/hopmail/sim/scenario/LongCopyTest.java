package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An idle depot whose copy fills equal lines for minutes. */
final class LongCopyTest {
    private static final long LINE_BITS = 1_000_000;

    private final Rig rig = new Rig(5, 2, 2, Tuning.DEFAULT);
    private final RosterDesk desk = new RosterDesk(rig);

    @Test
    void itsQueueMovesNeitherItsLeaderNorItsNewcomer() {
        int depot = rig.depotOf("host-1");
        rig.on("grow", (turn, _) -> turn.set(StateKey.bytes("bulk"), rig.noise(900_000)));
        for (String agent : Rig.numbered("large", 24)) {
            rig.create(agent, "host-1");
            rig.send(agent, "grow");
        }
        rig.runSeconds(20);
        SimServer leader = rig.leaderOf(depot);
        SimServer old = rig.cluster.servers().stream()
                .filter(server -> server != leader && server.members().containsKey(depot))
                .findAny()
                .orElseThrow();
        ClusterMap.Server spare = rig.cluster.administrator().addSpare(old.machine());
        rig.runSeconds(5);
        rig.cluster.servers().forEach(server -> rig.network.bandwidth(List.of(server.machine()), LINE_BITS));
        rig.runSeconds(20);
        long term = rig.cluster.leader(depot).orElseThrow().member().term();

        desk.ask(new RosterRequest.RemoveServer(old.machine().name(), spare.name()));
        rig.runSeconds(240);

        assertThat(rig.cluster.leader(depot).orElseThrow().member().term()).isEqualTo(term);
        assertThat(desk.current().members(depot)).contains(spare.name());
        assertThat(desk.current().server(old.machine().name())).isNull();
    }
}
