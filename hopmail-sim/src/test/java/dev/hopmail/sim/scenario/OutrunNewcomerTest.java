package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.time.Duration;

/** A server is replaced by one whose disk writes more slowly than the log grows. */
class OutrunNewcomerTest {
    private final Rig rig = new Rig();
    private final int depot = rig.depotOf("host-1");

    @KnownIssue
    void theReplacementFinishesWhileTheLoadLasts() {
        Rig.Reaction tick = (turn, _) -> turn.setTimer("tick", Duration.ofMillis(100));
        rig.on("go", tick);
        rig.on("timer tick", tick);
        rig.create("writer", "host-1");
        rig.send("writer", "go");
        rig.runSeconds(5);
        SimServer old = rig.cluster.servers().getLast();
        String heir = rig.cluster.administrator().addSpare(old.machine()).name();
        rig.until(() -> rig.cluster.servers().size() == 4);
        SimServer added = rig.cluster.servers().getLast();
        MemoryStorage slow = new MemoryStorage(1);
        slow.writeDelay(bytes -> bytes * 5 * World.MILLI);
        added.folder().put(depot, slow);

        rig.await(rig.client.call(
                ClusterMap.ROSTER, new RosterRequest.RemoveServer(old.machine().name(), heir)));
        rig.runSeconds(60);

        ExpectedFailure.rightBehaviour(() ->
                assertThat(rig.cluster.topology().server(old.machine().name())).isNull());
    }
}
