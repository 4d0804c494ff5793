package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Lane;
import dev.hopmail.client.OpenLane;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Identity;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LaneSharingTest {
    private final Rig rig = new Rig();

    private ClientNode sender(String name) {
        return rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(30), new Identity(Identity.Role.SEND, name));
    }

    private List<Lane> open(ClientNode client, String prefix, int count) {
        return Rig.numbered(prefix, count).stream().map(name -> client.openLane(name, "a")).toList().stream()
                .map(rig::await)
                .toList();
    }

    @Test
    void aClientThatTakesEveryLaneShutsOutNoOtherAndAnAdminCanCloseThem() {
        rig.create("a", "host-1");
        ClientNode hog = sender("hog");
        ClientNode other = sender("hogarth");
        Lane abandoned = open(hog, "hog/", Limits.OUTSIDE_LANES).getFirst();

        Lane kept = open(other, "hogarth/", Limits.RESERVED_LANES).getFirst();
        assertThatThrownBy(() -> rig.await(other.openLane("hogarth/more", "a"))).hasMessageContaining("hopmail lanes");
        assertThatThrownBy(() -> rig.await(other.closeLanes("a", "hog"))).hasMessageContaining("needs ADMIN");

        rig.await(rig.client.closeLanes("a", "hog"));
        assertThat(rig.await(hog.post(abandoned, 1, Payload.of("late"), null).exceptionally(Receipt::of))
                        .problem())
                .isEqualTo(Problem.FENCED);
        rig.await(other.post(kept, 1, Payload.of("hello"), null));
        assertThat(rig.await(rig.client.lanes("a")))
                .hasSize(Limits.RESERVED_LANES)
                .contains(new OpenLane("hogarth/0", 1));
        assertThat(rig.await(rig.client.audit()))
                .anyMatch(entry ->
                        entry.action().equals("close-lanes") && entry.detail().equals("hog"));
    }

    @Test
    void aRepeatIsNotAppliedAgainAfterAnOperatorHasClosedItsLane() {
        rig.create("b", "host-1");
        Lane lane = rig.await(rig.client.openLane("ops/script", "b"));
        rig.await(rig.client.post(lane, 1, Payload.of("trip"), null));
        rig.await(rig.client.closeLanes("b", "ops/script"));
        rig.move("b", "host-5");

        Lane again = rig.await(rig.client.openLane("ops/script", "b"));
        Problem repeat = rig.await(
                        rig.client.post(again, 1, Payload.of("trip"), null).exceptionally(Receipt::of))
                .problem();
        rig.await(rig.client.post(again, 2, Payload.of("next"), null));

        assertThat(again.last()).isEqualTo(1);
        assertThat(repeat).isEqualTo(Problem.TOO_OLD);
        assertThat(rig.awaitDiary("b", 2)).containsExactly("trip", "next");
    }

    @Test
    void repliesThatManyLanesRememberDoNotStopTheirAgentOrCostALightLaneItsOwn() {
        rig.create("a", "host-1");
        rig.on("small", (turn, _) -> turn.reply("kept"));
        rig.on("large", (turn, _) -> turn.reply(WaitsEndTest.padded("chart", 1_100_000)));
        Lane light = rig.await(rig.client.openLane("ops/light", "a"));
        rig.await(rig.client.post(light, 1, Payload.of("small"), null));
        List<Lane> lanes = open(rig.client, "ops/screen-", 30);

        for (int number = 1; number <= 5; number++) {
            for (Lane lane : lanes) {
                rig.await(rig.client.post(lane, number, Payload.of("large"), null));
                assertThat(rig.await(rig.client.awaitReply(lane, number))).isPresent();
            }
        }

        assertThat(rig.await(rig.client.awaitReply(light, 1))).contains(Payload.of("kept"));
        assertThatThrownBy(() -> rig.await(rig.client.awaitReply(lanes.getFirst(), 1)))
                .hasMessageContaining("too long ago");
    }

    @Test
    void eachLaneKeepsItsLastReplyUntilTheyWouldStopTheirAgent() {
        rig.create("a", "host-1");
        rig.on("large", (turn, _) -> turn.reply(WaitsEndTest.padded("chart", 1_100_000)));
        List<Lane> lanes = open(rig.client, "ops/screen-", 150);
        Consumer<Lane> ask = lane -> {
            rig.await(rig.client.post(lane, 1, Payload.of("large"), null));
            assertThat(rig.await(rig.client.awaitReply(lane, 1))).isPresent();
        };

        lanes.subList(0, 50).forEach(ask);
        assertThat(rig.await(rig.client.awaitReply(lanes.getFirst(), 1))).isPresent();

        lanes.subList(50, 150).forEach(ask);
        assertThatThrownBy(() -> rig.await(rig.client.awaitReply(lanes.getFirst(), 1)))
                .hasMessageContaining("too long ago");
    }
}
