package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.sim.world.World;
import java.util.List;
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
}
