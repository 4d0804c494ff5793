package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new district whose depot never forms, since one of its founders is lost. */
class UnformedGroupTest {
    private final Rig rig = new Rig();
    private final SimServer last = rig.cluster.servers().getLast();

    private ClusterMap.Group depot() {
        return rig.cluster.topology().map().groups().getLast();
    }

    /** Gives what lets its founders hear each other. */
    private Runnable addDistrict() {
        rig.cluster.administrator().addSpare(last.machine());
        rig.until(rig.cluster.administrator()::idle);
        Runnable mend = rig.drop(frame -> frame instanceof LogFrame.Poll poll && poll.lastIndex() == 0);
        ClusterMap.Host host = new ClusterMap.Host("host-7", last.machine().region(), "host-7", 0, false);
        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.AddHosts(List.of(host), true)));
        rig.runSeconds(1);
        return mend;
    }

    private SimMachine machine(String server) {
        return rig.cluster.machines().stream()
                .filter(machine -> machine.name().equals(server))
                .findAny()
                .orElseThrow();
    }

    @Test
    void aFounderThatRunsIsNotTakenFromIt() {
        var _ = addDistrict();
        List<String> founders = depot().founders();

        assertThatThrownBy(() -> rig.await(
                        rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(founders.getFirst(), ""))))
                .hasMessageContaining("has not formed yet");
        assertThat(depot().founders()).isEqualTo(founders);
    }

    @Test
    void oneThatFormsLateMovesWithItsLogAndOutlastsAPowerCut() {
        Runnable mend = addDistrict();
        List<String> founders = depot().founders();
        String founder = founders.getFirst();
        // It forms while the order waits, and its founders have yet to hear of the change.
        Runnable passMaps = rig.drop(frame -> frame instanceof RosterFrame.Pulse pulse && pulse.map() != null);
        var removal = rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(founder, ""));
        rig.runSeconds(2);
        mend.run();
        rig.leaderOf(depot().id());
        rig.await(removal);
        Network.Tap holdUpHeir = (_, to, frame, _) -> !(frame instanceof LogFrame) || founders.contains(to.name());
        rig.network.tap(holdUpHeir);
        passMaps.run();
        rig.runSeconds(2);
        rig.cluster.servers().forEach(server -> server.machine().cutPower());
        rig.network.untap(holdUpHeir);
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));

        rig.until(() -> rig.cluster.topology().server(founder) == null);
        assertThat(rig.leaderOf(depot().id()).machine().name()).isNotEqualTo(founder);
    }

    @Test
    void itIsNotMovedButGivenOtherFounders() {
        Runnable mend = addDistrict();
        String founder = depot().members().getFirst();
        machine(founder).kill();

        rig.await(rig.client.call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(founder, "")));
        rig.until(() -> !depot().runsOn(founder));
        assertThat(depot().moving()).isFalse();
        assertThat(depot().founders()).isEqualTo(depot().members());

        mend.run();
        rig.leaderOf(depot().id());
    }

    @Test
    void afterAPowerCutCreationsWaitForItUntilItsLostFounderIsRemoved() {
        Runnable mend = addDistrict();
        String lost = depot().members().getFirst();
        rig.cluster.servers().forEach(server -> server.machine().cutPower());
        rig.cluster.servers().forEach(server -> rig.cluster.restart(server.machine()));
        rig.runSeconds(10);
        rig.cluster.machines().stream()
                .filter(machine -> machine.name().equals(lost))
                .forEach(machine -> machine.cutPower());
        mend.run();
        rig.runSeconds(5);
        assertThatThrownBy(() -> rig.await(rig.newClient().create("a", Rig.TYPE, "host-1", null)))
                .hasMessageContaining("depot " + depot().id() + " has not answered");

        rig.await(rig.newClient().call(ClusterMap.ROSTER, new RosterRequest.RemoveServer(lost, "")));
        rig.runSeconds(10);
        rig.create("b", "host-1");
    }
}
