package dev.hopmail.core.client;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.core.roster.RosterRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a client's orders to the roster one at a time, since of those that name one count only one is obeyed. An order's
 * wait and all its calls share one timeout.
 */
final class RosterOrders {
    private final Env env;
    private final Calls calls;
    private CompletableFuture<?> lastEnded = CompletableFuture.completedFuture(null);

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
        Pending order = new Pending(change, given.token(), env.nanos());
        return call(new RosterRequest.CountOrders(), order)
                .thenCompose(
                        count -> ((RosterAnswer.Count) count).count() - given.after() > RosterRequest.Order.REMEMBERED
                                ? CompletableFuture.failedFuture(new Precondition.Failed(true))
                                : call(new RosterRequest.Order(change, given.token(), given.after()), order))
                .thenCompose(answer -> answer instanceof RosterAnswer.Count
                        ? CompletableFuture.failedFuture(new Precondition.Failed(false))
                        : CompletableFuture.completedFuture(answer));
    }

    /** Each count has a call of its own, so a late answer cannot renew an order that was obeyed. */
    private CompletableFuture<Answer> follow(Request request, Pending order) {
        return call(request, order)
                .thenCompose(answer -> answer instanceof RosterAnswer.Count(long count)
                        ? follow(new RosterRequest.Order(order.change, order.token, count), order)
                        : CompletableFuture.completedFuture(answer));
    }

    private CompletableFuture<Answer> call(Request request, Pending order) {
        Attempt call = calls.to(new Attempt.Leader(ClusterMap.ROSTER), request);
        call.spentNanos = env.nanos() - order.startedAt;
        return calls.start(call);
    }
}
