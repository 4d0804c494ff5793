package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedPosition;
import dev.hopmail.core.feed.FeedRequest;
import dev.hopmail.core.node.Identity;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a client's key must not be enough for. */
class ClientLimitsTest {
    private final Rig rig = new Rig();

    @Test
    void aFrameThatWouldDecodeToMillionsOfObjectsIsRefused() {
        FeedPosition madeUp = new FeedPosition(0, 0, Collections.nCopies(1_000_000, new FeedPosition.Fork(0, 0, 0)));
        var read =
                new FeedRequest.Read(Feed.values()[0], new FeedRequest.Filter("", "", "", ""), madeUp, false, 1, 1_000);

        assertThatThrownBy(() -> rig.await(rig.client.call(rig.home(), read))).hasMessageContaining("too many items");
    }

    @Test
    void aClientWithAHostsNameReportsNoneOfItsEvents() {
        rig.create("crew", "host-1");
        ClientNode namesake = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(30), new Identity(Identity.Role.SEND, "host-1"));
        var events = new AgentRequest.Ingest("host-1/rtu/relay", rig.await(rig.client.era()), -1, "", false, List.of());

        assertThatThrownBy(() ->
                        rig.await(namesake.call(rig.depotOf("host-1"), new AgentRequest.ToAgent("crew", 0, events))))
                .hasMessageContaining("is a host's name");
    }
}
