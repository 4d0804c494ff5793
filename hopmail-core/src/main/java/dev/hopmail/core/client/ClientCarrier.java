package dev.hopmail.core.client;

import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.ClusterMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a client's records to their agents. No leader may see those that get no answer, so it tells the agent's home of
 * them, or else the roster, which raises an alert.
 */
final class ClientCarrier implements SourceWriters.Carrier {
    /** As many as a leader raises alerts for. */
    private static final int MOST_TOLD = 20;

    private static final long TELLING_NANOS = 3_000_000_000L;

    private final Calls calls;
    private final Set<List<String>> told = new HashSet<>();

    ClientCarrier(Calls calls) {
        this.calls = calls;
    }

    @Override
    public CompletableFuture<Answer> carry(String agent, AgentRequest.Ingest ingest) {
        return calls.start(calls.toAgent(agent, ingest));
    }

    @Override
    public void stalled(String source, String agent, long nanos) {
        List<String> line = List.of(source, agent);
        if (told.size() < MOST_TOLD || told.contains(line)) {
            told.add(line);
            ServerRequest word = new ServerRequest.RecordsWait(source, agent, Math.max(1, nanos / 1_000));
            var _ = tell(new Attempt.HomeOf(agent), word)
                    .exceptionallyCompose(_ -> told.contains(line)
                            ? tell(new Attempt.Leader(ClusterMap.ROSTER), word)
                            : new CompletableFuture<>());
        }
    }

    @Override
    public void unstalled(String source, String agent) {
        if (told.remove(List.of(source, agent))) {
            ServerRequest word = new ServerRequest.RecordsWait(source, agent, 0);
            var _ = tell(new Attempt.HomeOf(agent), word);
            var _ = tell(new Attempt.Leader(ClusterMap.ROSTER), word);
        }
    }

    private CompletableFuture<Answer> tell(Attempt.Target target, ServerRequest word) {
        return calls.start(new Attempt(target, word, TELLING_NANOS));
    }
}
