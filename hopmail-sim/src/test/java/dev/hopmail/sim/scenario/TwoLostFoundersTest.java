package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.RosterRequest;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.World;

/** An added server's depot loses two of its three servers before it has formed. */
class TwoLostFoundersTest {
    private final Rig rig = new Rig();

    @KnownIssue
    void oneOfThemCanBeRemoved() {
        rig.create("a", "host-1");
        rig.cluster.administrator().addBeside(rig.leaderOf(rig.depotOf("host-1")));
        rig.world.runUntil(() -> rig.cluster.topology().depots().size() == 4, 30 * World.SECOND);
        SimMachine added = rig.cluster.servers().getLast().machine();
        ClusterMap.Group depot = rig.cluster.topology().map().groups().getLast();
        added.cutPower();
        rig.cluster.machines().stream()
                .filter(machine -> machine.name().equals(depot.members().getLast()))
                .forEach(SimMachine::cutPower);
        rig.runSeconds(20);
        rig.cluster.administrator().addSpare(added);
        rig.runSeconds(20);

        var removal = rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(added.name(), ""));
        rig.until(removal::isDone);
        ExpectedFailure.rightBehaviour(() -> assertThat(removal).isCompleted());
    }
}
