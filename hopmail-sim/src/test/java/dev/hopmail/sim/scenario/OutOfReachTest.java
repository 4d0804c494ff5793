package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two groups may each be well, and their leaders still be apart. All that passes between them then waits. */
class OutOfReachTest {
    private final Rig rig = new Rig();

    @Test
    void anAgentThatIsStrandedBetweenTwoDepotsRaisesAnAlert() {
        int source = rig.depotOf("host-1");
        int target = rig.depotOf("host-3");
        rig.on("go", (turn, _) -> turn.hop("host-3"));
        rig.create("a", "host-1");
        rig.runSeconds(15);
        assertThat(rig.alerts()).isEmpty();

        Runnable mend = rig.network.partition(List.of(leader(source)), List.of(leader(target)), true);
        rig.send("a", "go");
        rig.runSeconds(10);

        assertThat(rig.sum(DepotStatus::parcels)).isOne();
        assertThat(outOfReachFrom(source)).contains("depot " + target);
        assertThat(outOfReachFrom(target)).contains("depot " + source);

        mend.run();
        rig.until(() -> rig.alerts().isEmpty());
        assertThat(rig.hostOf("a")).isEqualTo("host-3");
    }

    /** A home raises no alerts itself, and its new agents would wait unseen. */
    @Test
    void soDoesAHomeThatIsHeardAndDoesNotHear() {
        SimMachine deaf = leader(rig.home());
        int depot = rig.cluster.founding().depots().stream()
                .filter(each -> !leader(each).equals(deaf))
                .findFirst()
                .orElseThrow();
        SimMachine unheard = leader(depot);
        Network.Tap tap = (from, to, frame, _) ->
                !(frame instanceof GroupFrame.Leading && from.equals(unheard) && to.equals(deaf));
        rig.network.tap(tap);
        rig.runSeconds(10);

        assertThat(outOfReachFrom(depot)).contains("home " + rig.home());

        rig.network.untap(tap);
        rig.until(() -> rig.alerts().isEmpty());
    }

    @Test
    void aChangeOfLeaderRaisesNone() {
        rig.runSeconds(5);
        leader(rig.depotOf("host-1")).cutPower();
        for (int i = 0; i < 100; i++) {
            rig.runSeconds(0.1);
            assertThat(rig.alerts()).isEmpty();
        }
    }

    private SimMachine leader(int group) {
        return rig.leaderOf(group).machine();
    }

    private String outOfReachFrom(int depot) {
        return rig.leaderOf(depot).members().get(depot).depotStatus().alerts().stream()
                .filter(alert -> alert.kind().equals("out-of-reach"))
                .map(DepotStatus.Alert::detail)
                .findFirst()
                .orElse("");
    }
}
