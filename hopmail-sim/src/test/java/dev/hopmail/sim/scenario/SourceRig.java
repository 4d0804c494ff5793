package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Connector;
import dev.hopmail.client.Problem;
import dev.hopmail.client.Receipt;
import dev.hopmail.client.Source;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends ranges of records to the agent {@code a}, and names what became of them. */
record SourceRig(Rig rig) {
    private static final Instant NOON = Instant.parse("2020-01-01T12:00:00Z");

    Source source(String name) {
        return new ReceiptSource(rig.client.source(name, rig.await(rig.client.era())));
    }

    /** Their content is the same, and they have no time. */
    List<String> send(Source source, int from, int until) {
        return runs(from, until, position -> source.send("a", position, "x"));
    }

    /** Each is made that many seconds after noon, and one more for each position. */
    List<String> sendTimed(Source source, int from, int until, int seconds) {
        return runs(from, until, position -> source.send("a", position, NOON.plusSeconds(seconds + position), "x"));
    }

    /** The first position and the outcome of each run of equal outcomes, such as "40 SAVED". */
    private List<String> runs(int from, int until, IntFunction<CompletableFuture<Receipt>> send) {
        List<String> runs = new ArrayList<>();
        for (CompletableFuture<Receipt> sent :
                IntStream.range(from, until).mapToObj(send).toList()) {
            Receipt receipt = rig.await(sent);
            String outcome = " " + (receipt.acknowledged() ? receipt.status() : receipt.problem());
            if (runs.isEmpty() || !runs.getLast().endsWith(outcome)) {
                runs.add(receipt.number() + outcome);
            }
        }
        return runs;
    }

    void order(RosterRequest request) {
        rig.await(rig.client.call(ClusterMap.ROSTER, request));
        rig.runSeconds(2);
    }

    /** It fails at the first refusal, where a connector's would wait. */
    Source device(String host, String name) {
        Connector.Inlet inlet = Objects.requireNonNull(rig.inlets.get(host));
        return new ReceiptSource(inlet.source(name)).retrying((_, failure) -> failure.problem() != Problem.DENIED);
    }

    void assertActed(int times) {
        rig.runSeconds(3);
        assertThat(rig.handled("a")).isEqualTo(times);
    }
}
