package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.source.Declaration;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join token's certificate names a host that is in no map. */
class StrangeHostTest {
    @ParameterizedTest
    @CsvSource({"host-2, 1", "join-0123, 0"})
    void onlyAHostOfTheMapSavesAnEvent(String host, int saved) {
        Rig rig = new Rig();
        rig.create("a", "host-1");
        int depot = rig.depotOf("host-1");
        ClusterMap.Server leader =
                rig.cluster.founding().server(rig.leaderOf(depot).machine().name());
        var letter = new SourceLetter(1, 0, 0, Payload.of("trip"), null);
        var ingest = new AgentRequest.Ingest(
                        host, rig.await(rig.client.era()), SourceMark.NONE, "", false, List.of(letter))
                .as(host, Declaration.NEVER_RESTARTS.formerly(host));
        ClientNode caller = rig.cluster.connect(
                rig.cluster.addClientMachine(), Duration.ofSeconds(5), new Identity(Identity.Role.HOST, host));

        caller.env()
                .execute(() -> caller.env()
                        .connect(leader.name(), leader.address(), depot)
                        .send(new CallFrame.Call(1_000, new AgentRequest.ToAgent("a", 0, ingest), null)));
        rig.runSeconds(2);

        assertThat(rig.diary("a")).hasSize(saved);
    }
}
