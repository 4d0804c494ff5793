package dev.hopmail.core.client;

import dev.hopmail.client.AgentState;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.ServerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** One read of an agent's state, which comes in pages if it is large. */
final class PagedRead {
    private static final int ATTEMPTS = 3;

    private final Calls calls;
    private final String agent;
    private final AgentRequest.View view;
    private final LongConsumer beforeLarge;

    PagedRead(Calls calls, String agent, AgentRequest.View view, LongConsumer beforeLarge) {
        this.calls = calls;
        this.agent = agent;
        this.view = view;
        this.beforeLarge = beforeLarge;
    }

    CompletableFuture<AgentState> read() {
        return read(1);
    }

    private CompletableFuture<AgentState> read(int attempt) {
        return calls.start(calls.toAgent(agent, new AgentRequest.Look(view))
                        .outlasting(Problem.OVERLOADED, Long.MAX_VALUE))
                .thenCompose(answer -> {
                    if (answer instanceof AgentAnswer.LargeState large) {
                        beforeLarge.accept(large.bytes());
                        // A copy is lost with its leader.
                        return pagesFrom(0, large, new TreeMap<>(), new ArrayList<>())
                                .exceptionallyCompose(
                                        thrown -> Calls.cause(thrown).problem() == Problem.TOO_OLD && attempt < ATTEMPTS
                                                ? read(attempt + 1)
                                                : CompletableFuture.failedFuture(thrown));
                    }
                    return CompletableFuture.completedFuture(((AgentAnswer.State) answer).state());
                });
    }

    private CompletableFuture<AgentState> pagesFrom(
            int index, AgentAnswer.LargeState large, Map<String, byte[]> values, List<String> rawKeys) {
        if (index == large.pages()) {
            return CompletableFuture.completedFuture(new AgentState(large.location(), values, rawKeys));
        }
        return calls.start(calls.to(
                        new Attempt.Leader(large.location().depot()), new ServerRequest.ReadPage(large.copy(), index)))
                .thenCompose(page -> {
                    ((AgentAnswer.Page) page).parts().forEach(part -> place(part, values, rawKeys));
                    return pagesFrom(index + 1, large, values, rawKeys);
                });
    }

    private static void place(AgentAnswer.Part part, Map<String, byte[]> values, List<String> rawKeys) {
        if (part.raw() && part.offset() == 0) {
            rawKeys.add(part.key());
        }
        byte[] value = values.computeIfAbsent(part.key(), _ -> new byte[part.length()]);
        System.arraycopy(part.bytes(), 0, value, part.offset(), part.bytes().length);
    }
}
