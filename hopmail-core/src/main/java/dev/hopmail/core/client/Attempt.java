package dev.hopmail.core.client;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One call, from its first transmission to its answer. */
final class Attempt {
    /** Where a call goes. */
    sealed interface Target {}

    record AnySteward() implements Target {}

    record OneMember(String server, int group) implements Target {}

    record Leader(int group) implements Target {}

    record HomeOf(String agent) implements Target {}

    /** The depot that a hint names, or else the agent's home. The request must be a {@code ToAgent}. */
    record Near(String agent) implements Target {}

    final Target target;
    final CompletableFuture<Answer> answer = new CompletableFuture<>();

    /** A refusal that passes by itself, so the call is repeated for up to {@link #passingNanos}. */
    @Nullable
    Problem passing;

    Request request;
    /** The request opens a lane from whoever holds it, and so is repeated with each epoch that it is told. */
    boolean takesOver;

    long passingNanos = Long.MAX_VALUE;
    long timeoutNanos;

    long id;
    long startedAt;
    long sentAt;
    long retryAt;
    /** Transmissions that brought no answer, or one from a member that does not lead. */
    int misses;

    int timeouts;
    Lines.@Nullable Line line;

    Attempt(Target target, Request request, long timeoutNanos) {
        this.target = target;
        this.request = request;
        this.timeoutNanos = timeoutNanos;
    }

    Attempt outlasting(Problem problem, long nanos) {
        passing = problem;
        passingNanos = nanos;
        return this;
    }
}
