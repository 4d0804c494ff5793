package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.call.Event;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A listing has every agent, wherever it is at that moment. */
class ListingTest {
    private final Rig rig = new Rig();

    private List<String> list(String after, int limit, String host) {
        return rig.await(rig.client.agents(new ServerRequest.ListAgents(after, limit, "", "", host, null))).stream()
                .map(AgentInfo::name)
                .toList();
    }

    private void holdParcelsForASecond() {
        rig.world.after(World.SECOND, rig.drop(frame -> frame instanceof ParcelFrame.Piece));
    }

    @Test
    void anAgentInAParcelIsListedInItsPlaceAndFilteredLikeAnyOther() {
        List.of("a", "b", "c").forEach(name -> rig.create(name, "host-1"));
        rig.on("go", (turn, _) -> turn.hop("host-5"));
        holdParcelsForASecond();
        rig.send("b", "go");
        rig.runSeconds(0.2);
        var onOldHost = rig.client.agents(new ServerRequest.ListAgents("", 10, "", "", "host-1", null));

        assertThat(list("", 2, "")).containsExactly("a", "b");
        assertThat(rig.await(onOldHost)).map(AgentInfo::name).containsExactly("a", "c");
    }

    @Test
    void anAgentIsListedOnceItsCreationHasBeenAcknowledged() {
        holdParcelsForASecond();
        rig.await(rig.client.create("new", Rig.TYPE, "host-3", null));

        assertThat(list("", 10, "host-3")).containsExactly("new");
    }

    @Test
    void aParkedAgentIsListedAsSuchThoughItIsPaused() {
        rig.on("arrival", (turn, _) -> turn.stay());
        List.of("a", "b").forEach(name -> rig.create(name, "host-1"));
        rig.create("c", "host-2");
        rig.runSeconds(1);
        List.of("a", "c").forEach(name -> rig.await(rig.client.pause(name)));
        rig.cluster.administrator().drain(List.of("host-1"), true);
        rig.runSeconds(5);

        assertThat(rig.await(
                        rig.client.agents(new ServerRequest.ListAgents("", 10, "", "", "", AgentInfo.Phase.PARKED))))
                .map(AgentInfo::name)
                .containsExactly("a", "b");
    }

    /** Adds a district with the agent b, which the map that servers give out lacks. Returns its depot. */
    private int addDistrictBehindOldMaps() {
        rig.create("a", "host-1");
        RosterDesk roster = new RosterDesk(rig);
        ServerAnswer old =
                new ServerAnswer.MapNews(new MapUpdate(roster.current().map(), List.of()));
        roster.ask(new RosterRequest.AddHosts(List.of(new ClusterMap.Host("host-7", "far", "host-7", 0, false)), true));
        rig.runSeconds(3);
        rig.await(rig.client.create("b", Rig.TYPE, "host-7", null));
        rig.await(rig.client.pause("b"));
        rig.runSeconds(0.2);
        int depot = roster.current().host("host-7").depot();
        Set<Long> ofSupervisors = new HashSet<>();
        rig.network.forge((_, frame) -> {
            if (frame instanceof CallFrame.Call call && call.request() instanceof ServerRequest.GetMapUpdate) {
                ofSupervisors.add(call.id());
            }
            return frame instanceof CallFrame.Return answer
                            && answer.answer() instanceof ServerAnswer.MapNews
                            && ofSupervisors.remove(answer.id())
                    ? CallFrame.Return.of(answer.id(), old)
                    : frame;
        });
        return depot;
    }

    @Test
    void aServerWithAnOldMapHidesNoDistrict() {
        int depot = addDistrictBehindOldMaps();

        List<AgentInfo> listed =
                rig.await(rig.newClient().agents(new ServerRequest.ListAgents("", 10, "", "", "", null)));

        assertThat(listed).map(AgentInfo::name).containsExactly("a", "b");
        assertThat(listed.getLast().location().depot()).isEqualTo(depot);
        assertThat(rig.await(rig.newClient().events()))
                .anyMatch(event -> event.subject().equals("depot " + depot));
    }

    @Test
    void aListingThatOutlastsAPointerStillHasItsAgent() {
        Rig brisk = Rig.brisk();
        brisk.create("a", "host-1");
        // Its depot's page is late, and the others are read before the agent moves.
        AtomicBoolean stalled = new AtomicBoolean(true);
        Network.Tap oneDepotStalls = (_, to, frame, _) -> !(stalled.get()
                && to.equals(brisk.cluster
                        .leadingServer(brisk.depotOf("host-1"))
                        .orElseThrow()
                        .machine())
                && frame instanceof CallFrame.Call call
                && call.request() instanceof ServerRequest.ListResidents);
        String target = Stream.of("host-3", "host-5")
                .filter(host -> !brisk.leaderOf(brisk.depotOf(host)).equals(brisk.leaderOf(brisk.depotOf("host-1"))))
                .findFirst()
                .orElseThrow();
        brisk.network.tap(oneDepotStalls);
        var listed = brisk.newClient().agents(new ServerRequest.ListAgents("", 10, "", "", "", null));
        brisk.runSeconds(1);
        brisk.move("a", target);
        brisk.until(() -> brisk.sum(DepotStatus::pointers) == 0);
        stalled.set(false);

        assertThat(brisk.await(listed)).map(AgentInfo::name).containsExactly("a");
    }

    @Test
    void agentsThatNeverRestAreInEveryListing() {
        List<String> names = Rig.numbered("a", 10);
        names.forEach(name -> rig.create(name, "host-1"));
        rig.on("arrival", (turn, _) -> turn.hop("host-" + (1 + 2 * (turn.incarnation() % 3))));
        rig.on("go", (turn, _) -> turn.hop("host-3"));
        names.forEach(name -> rig.send(name, "go"));

        for (int i = 0; i < 100; i++) {
            assertThat(list("", 100, "")).isEqualTo(names);
            assertThat(list("a2", 3, "")).containsExactly("a3", "a4", "a5");
        }
    }

    @Test
    void eventsLeaveOutNoDistrictInSilenceWhileTheRosterDoesNotAnswer() {
        String depot = "depot " + addDistrictBehindOldMaps();
        List<Event> whole = rig.await(rig.newClient().events());
        assertThat(whole).map(Event::subject).contains(depot);
        assertThat(whole).map(Event::kind).doesNotContain("incomplete");
        rig.drop(
                frame -> frame instanceof CallFrame.Call call && call.request() instanceof RosterRequest.ReadMapUpdate);

        List<Event> events = rig.await(rig.newClient().events());

        assertThat(events).map(Event::subject).contains("depot " + rig.depotOf("host-1"));
        assertThat(events.getLast().kind()).isEqualTo("incomplete");
        assertThat(events.getLast().text()).contains("roster");
    }

    @Test
    void eventsSayThatSomeMembersDidNotAnswer() {
        rig.leaderOf(rig.depotOf("host-1")).machine().kill();
        rig.runSeconds(5);

        Event last = rig.await(rig.newClient().events()).getLast();

        assertThat(last.kind()).isEqualTo("incomplete");
        assertThat(last.text()).contains("members did not answer");
    }
}
