package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A final "no" never rests on a map that may be old. */
class OldMapTest {
    private final Rig rig = new Rig();
    private final RosterDesk roster = new RosterDesk(rig);

    @BeforeEach
    void createAnAgent() {
        rig.create("a", "host-1");
        rig.runSeconds(2);
    }

    /** No server hears of a change to the map, until the returned action is run. */
    private Runnable freezeMaps() {
        Runnable mend = rig.drop(frame -> frame instanceof RosterFrame.Pulse pulse && pulse.map() != null);
        return () -> {
            mend.run();
            // Any change has the map sent again at once.
            roster.ask(new RosterRequest.Revoke("client:nobody"));
        };
    }

    private Runnable freezeMapOf(SimMachine server) {
        Network.Tap tap = (_, to, frame, _) ->
                !(to.equals(server) && frame instanceof RosterFrame.Pulse pulse && pulse.map() != null);
        rig.network.tap(tap);
        return () -> rig.network.untap(tap);
    }

    private void addHost(String name, String like) {
        ClusterMap.Host neighbour = rig.cluster.founding().host(like);
        roster.ask(new RosterRequest.AddHosts(
                List.of(new ClusterMap.Host(name, neighbour.region(), name, neighbour.depot(), false)), false));
    }

    @Test
    void aCreationOfATypeThatWasJustDeployedWaitsForTheMap() {
        rig.on("create", (turn, _) -> turn.create("child", "New", "host-3", "first"));
        Runnable thaw = freezeMaps();
        roster.deploy(1, "New");
        rig.send("a", "create");
        var fromClient = rig.client.create("other", "New", "host-3", null);
        rig.runSeconds(5);
        thaw.run();

        rig.await(fromClient);
        rig.until(() -> rig.inspect("a").outbox() == 0);
        assertThat(rig.awaitDiary("a", 1)).containsExactly("create");
        assertThat(rig.inspect("child").type()).isEqualTo("New");
    }

    @Test
    void aHopToAHostWhoseDrainWasUndoneWaitsForTheMap() {
        rig.on("hop", (turn, _) -> turn.hop("host-3"));
        roster.ask(new RosterRequest.Drain(List.of("host-3"), true));
        rig.runSeconds(1);
        Runnable thaw = freezeMaps();
        roster.ask(new RosterRequest.Drain(List.of("host-3"), false));
        rig.send("a", "hop");
        rig.runSeconds(1);
        thaw.run();

        assertThat(rig.awaitDiary("a", 1)).containsExactly("hop");
        assertThat(rig.hostOf("a")).isEqualTo("host-3");
    }

    @Test
    void aMoveIsNotToldThatANewHostDoesNotExist() {
        freezeMaps();
        addHost("host-7", "host-3");

        assertThatThrownBy(() -> rig.move("a", "host-7")).hasMessageContaining("out of reach");
    }

    @Test
    void aMistypedHostIsStillRefused() {
        rig.on("hop", (turn, _) -> turn.hop("typo"));
        rig.send("a", "hop");

        assertThat(rig.awaitDiary("a", 2)).containsExactly("hop", "hop failed");
        assertThatThrownBy(() -> rig.move("a", "typo")).hasMessageContaining("no host is named typo");
    }

    @Test
    void anAgentOnAHostThatItsDepotHasNotHeardOfIsNotDrained() {
        int home = rig.home();
        String host = Stream.of("host-1", "host-3", "host-5")
                .filter(each -> !rig.leaderOf(rig.depotOf(each)).equals(rig.leaderOf(home)))
                .findFirst()
                .orElseThrow();
        SimMachine stale = rig.leaderOf(rig.depotOf(host)).machine();
        freezeMapOf(stale);
        addHost("host-7", host);
        rig.runSeconds(1);
        rig.create("b", "host-7");
        rig.runSeconds(15);

        assertThat(rig.hostOf("b")).isEqualTo("host-7");
    }

    @Test
    void anAgentThatStaysGoesBackToAHostThatItsDepotHearsOfLate() {
        String here = Stream.of("host-1", "host-3", "host-5")
                .filter(each -> !rig.leaderOf(rig.depotOf(each)).equals(rig.leaderOf(rig.home())))
                .findFirst()
                .orElseThrow();
        SimMachine stale = rig.leaderOf(rig.depotOf(here)).machine();
        List<String> hosts = List.of("host-1", "host-2", "host-3", "host-4", "host-5", "host-6");
        String there = hosts.stream()
                .filter(each -> !rig.leaderOf(rig.depotOf(each)).machine().equals(stale))
                .findFirst()
                .orElseThrow();
        roster.ask(new RosterRequest.Drain(
                hosts.stream().filter(each -> !each.equals(here)).toList(), true));
        rig.runSeconds(2);
        Runnable thaw = freezeMapOf(stale);
        addHost("host-7", there);
        rig.runSeconds(1);
        rig.on("arrival", (turn, _) -> turn.stay());
        rig.create("b", "host-7");
        rig.until(() -> rig.hostOf("b").equals(here));
        rig.runSeconds(3);
        thaw.run();

        rig.until(() -> rig.hostOf("b").equals("host-7"));
    }

    @Test
    void aDepotCallsAHostDrainingOnlyOnceItKnows() {
        Runnable thaw = freezeMaps();
        roster.ask(new RosterRequest.Drain(List.of("host-3"), true));
        rig.runSeconds(1);
        assertThat(draining()).isEmpty();
        thaw.run();
        rig.runSeconds(1);
        assertThat(draining()).containsExactly("host-3");

        roster.ask(new RosterRequest.Drain(List.of("host-3"), false));
        rig.runSeconds(1);
        assertThat(draining()).isEmpty();
    }

    @Test
    void nothingRunsOnADrainedHostThoughAnotherDepotOrAHomeSendsAgentsThere() {
        SimMachine stale = rig.leaderOf(rig.depotOf("host-1")).machine();
        String drained = Stream.of("host-3", "host-5")
                .filter(each -> !rig.leaderOf(rig.depotOf(each)).machine().equals(stale))
                .findFirst()
                .orElseThrow();
        List<String> ranOn = new ArrayList<>();
        rig.on("hop", (turn, _) -> turn.hop(drained));
        rig.on("arrival", (turn, _) -> ranOn.add(turn.host()));
        freezeMapOf(stale);
        roster.ask(new RosterRequest.Drain(List.of(drained), true));
        rig.until(() -> draining().contains(drained));

        rig.send("a", "hop");
        rig.create("b", drained);
        rig.runSeconds(5);

        assertThat(ranOn).hasSize(2).doesNotContain(drained);
    }

    private List<String> draining() {
        return rig.depots().stream()
                .flatMap(depot -> depot.hosts().stream())
                .filter(DepotStatus.HostStatus::draining)
                .map(DepotStatus.HostStatus::name)
                .toList();
    }

    @Test
    void agentsThatStayOnARevokedHostRaiseAnAlertUntilTheyAreMoved() {
        rig.on("stay", (turn, _) -> turn.stay());
        rig.await(rig.sender.ask("a", "stay"));
        roster.ask(new RosterRequest.Revoke("host:host-1"));
        rig.runSeconds(5);
        assertThat(rig.alerts()).containsExactly("parked host-1");

        rig.move("a", "host-3");
        assertThat(rig.alerts()).isEmpty();
    }
}
