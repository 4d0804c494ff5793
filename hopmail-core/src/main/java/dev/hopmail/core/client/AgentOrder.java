package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest.Command;
import dev.hopmail.core.call.AgentRequest.Verb;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.node.Env;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** One order to an agent. Each count has a call of its own, so that a late answer cannot renew an order that was obeyed. */
final class AgentOrder {
    /** How a depot's leader refuses a move by its map, before anything is counted. */
    private static final Set<Problem> BAD_DESTINATION = Set.of(Problem.UNKNOWN_HOST, Problem.CONFLICT);

    private final Env env;
    private final Calls calls;
    private final String agent;
    private final Verb verb;
    private final String argument;
    private final long token;
    private final long startedAt;

    AgentOrder(Env env, Calls calls, String agent, Verb verb, String argument, long token) {
        this.env = env;
        this.calls = calls;
        this.agent = agent;
        this.verb = verb;
        this.argument = argument;
        this.token = token;
        this.startedAt = env.nanos();
    }

    /** Follows whatever orders the agent has judged. */
    CompletableFuture<Answer> give() {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        give(Command.UNCOUNTED, result);
        return result;
    }

    private void give(long after, CompletableFuture<Answer> result) {
        var _ = call(verb, argument, after).whenComplete((answer, thrown) -> {
            if (answer instanceof AgentAnswer.Count(long orders)) {
                give(orders, result);
            } else if (thrown == null) {
                result.complete(answer);
            } else {
                result.completeExceptionally(thrown);
            }
        });
    }

    /** Follows exactly that many orders, or fails with {@link Precondition.Failed}. */
    CompletableFuture<Answer> giveAfter(long after) {
        CompletableFuture<Answer> counted = call(verb, argument, Command.UNCOUNTED);
        return counted.handle((_, thrown) -> Optional.ofNullable(thrown))
                .thenCompose(thrown -> thrown.orElse(null) instanceof HopmailException refusal
                                && BAD_DESTINATION.contains(refusal.problem())
                        ? decline(after, refusal)
                        : counted.thenCompose(count -> judge(verb, argument, after, count)));
    }

    private CompletableFuture<Answer> judge(Verb asked, String text, long after, Answer count) {
        return ((AgentAnswer.Count) count).orders() - after > Command.REMEMBERED
                ? CompletableFuture.failedFuture(new Precondition.Failed(true))
                : call(asked, text, after).thenApply(AgentOrder::unlessOvertaken);
    }

    /**
     * Has a refusal counted, or a copy of this order could be obeyed once its cause had gone. If an earlier copy was
     * obeyed, that answer stands.
     */
    private CompletableFuture<Answer> decline(long after, HopmailException refusal) {
        return call(Verb.DECLINE, "", Command.UNCOUNTED)
                .thenCompose(count -> judge(Verb.DECLINE, "", after, count))
                .exceptionally(thrown -> {
                    boolean declined =
                            thrown.getCause() instanceof HopmailException e && e.problem() == Problem.CONFLICT;
                    throw new CompletionException(declined ? refusal : thrown.getCause());
                })
                .thenCompose(_ -> call(verb, argument, after))
                .thenApply(AgentOrder::unlessOvertaken);
    }

    private static Answer unlessOvertaken(Answer answer) {
        if (answer instanceof AgentAnswer.Count) {
            throw new Precondition.Failed(false);
        }
        return answer;
    }

    private CompletableFuture<Answer> call(Verb asked, String text, long after) {

        Attempt call = calls.toAgent(agent, new Command(asked, text, token, after));
        call.spentNanos = env.nanos() - startedAt;
        return calls.start(call);
    }
}
