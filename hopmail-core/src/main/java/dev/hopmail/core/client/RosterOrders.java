package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives a client's orders to the roster one at a time, since of those that name one count only one is obeyed. An order's
 * wait and all its calls share one timeout.
 */
final class RosterOrders {
    private final Env env;
    private final Calls calls;
    private CompletableFuture<?> lastEnded = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> lastCount = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<Long> nextCount;

    RosterOrders(Env env, Calls calls) {
        this.env = env;
        this.calls = calls;
    }

    private record Pending(RosterRequest.Change change, long token, long startedAt) {}

    /** Follows whatever orders the roster has decided. */
    CompletableFuture<Answer> give(RosterRequest.Change change) {
        Pending order = new Pending(change, env.random().nextLong(), env.nanos());
        CompletableFuture<Answer> answer = lastEnded.thenCompose(_ -> follow(new RosterRequest.CountOrders(), order));
        lastEnded = answer.handle((_, _) -> null);
        return answer;
    }

    /** Follows exactly the orders that its giver has seen, or fails with {@link Precondition.Failed}. */
    CompletableFuture<Answer> give(RosterRequest.Change change, Precondition given) {
        return call(new RosterRequest.Order(change, given.token(), given.after()), env.nanos())
                .thenApply(answer -> {
                    if (answer instanceof RosterAnswer.Count(long count)) {
                        throw new Precondition.Failed(count - given.after() > RosterRequest.Order.REMEMBERED);
                    }
                    return answer;
                });
    }

    /**
     * The count of orders, as of some moment after this call. Callers that come while one reading is under way share the
     * next, so that any number of them cost the roster little.
     */
    CompletableFuture<Long> count() {
        if (nextCount != null) {
            return nextCount;
        }
        CompletableFuture<Long> shared = new CompletableFuture<>();
        nextCount = shared;
        CompletableFuture<?> before = lastCount;
        lastCount = shared.handle((_, _) -> null);
        long askedAt = env.nanos();
        var _ = before.thenCompose(_ -> {
                    nextCount = null;
                    return call(new RosterRequest.CountOrders(), askedAt);
                })
                .whenComplete((answer, thrown) -> {
                    if (answer instanceof RosterAnswer.Count(long count)) {
                        shared.complete(count);
                    } else {
                        shared.completeExceptionally(thrown);
                    }
                });
        return shared;
    }

    /** Each count has a call of its own, so a late answer cannot renew an order that was obeyed. */
    private CompletableFuture<Answer> follow(Request request, Pending order) {
        return call(request, order.startedAt).thenCompose(answer -> {
            if (!(answer instanceof RosterAnswer.Count(long count))) {
                return CompletableFuture.completedFuture(answer);
            }
            if (request instanceof RosterRequest.Order given
                    && count - given.after() > RosterRequest.Order.REMEMBERED) {
                throw new HopmailException(
                        Problem.TIMEOUT, "many orders came after this one, which may or may not have taken effect");
            }
            return follow(new RosterRequest.Order(order.change, order.token, count), order);
        });
    }

    private CompletableFuture<Answer> call(Request request, long startedAt) {
        Attempt call = calls.to(new Attempt.Leader(ClusterMap.ROSTER), request);
        call.spentNanos = env.nanos() - startedAt;
        return calls.start(call);
    }
}
