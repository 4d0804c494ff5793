package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.sim.cluster.SimServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Trouble that has passed leaves a trace, although nobody was looking. */
class EventScenariosTest {
    private final Rig rig = new Rig();

    private List<String> events() {
        return rig.await(rig.client.events()).stream()
                .map(event -> event.kind() + " " + event.subject())
                .toList();
    }

    @Test
    void hostsServersAndAlertsThatComeAndGo() {
        rig.create("a", "host-1");
        rig.await(rig.client.pause("a"));
        Runnable mend = rig.isolate(rig.machine("host-4"));
        rig.runSeconds(6);
        mend.run();
        rig.await(rig.client.resume("a"));
        rig.runSeconds(6);
        assertThat(events())
                .containsSubsequence("paused a", "alert-ended a")
                .containsSubsequence("host-down host-4", "host-up host-4");

        SimServer leader = rig.leaderOf(rig.depotOf("host-1"));
        String depot = "depot " + rig.depotOf("host-1");
        mend = rig.isolate(leader.machine());
        rig.runSeconds(10);
        mend.run();
        rig.runSeconds(10);
        String server = leader.machine().name();
        assertThat(events())
                .containsSubsequence("server-down " + server, "server-up " + server)
                .containsSubsequence("leader-elected " + depot, "leader-elected " + depot)
                .contains("leader-ended " + depot);
    }

    /** The roster may have no leader yet, and then cannot audit it. */
    @Test
    void aServerRecordsThatItsDiskWasTrusted() {
        int depot = rig.depotOf("host-1");
        rig.trustDisk("server-1", depot, false);

        assertThat(events()).contains("disk-trusted depot " + depot);
    }

    @Test
    void aFloodOfOneKindHidesNoOther() {
        for (String agent : Rig.numbered("a", 150)) {
            rig.create(agent, "host-1");
            rig.await(rig.client.pause(agent));
        }
        rig.runSeconds(6);

        assertThat(events())
                .contains("leader-elected depot " + rig.depotOf("host-1"))
                .filteredOn(event -> event.startsWith("paused"))
                .hasSize(100);
    }
}
