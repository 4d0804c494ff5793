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

    private record Pending(RosterRequest.Change change, Caller caller, long token, long startedAt) {}

    CompletableFuture<Answer> give(RosterRequest.Change change, Caller caller) {
        Pending order = new Pending(change, caller, env.random().nextLong(), env.nanos());
        CompletableFuture<Answer> answer = lastEnded.thenCompose(_ -> call(new RosterRequest.CountOrders(), order));
        lastEnded = answer.handle((_, _) -> null);
        return answer;
    }

    /** Each count has a call of its own, so a late answer cannot renew an order that was obeyed. */
    private CompletableFuture<Answer> call(Request request, Pending order) {
        Attempt call = calls.to(new Attempt.Leader(ClusterMap.ROSTER), request);
        call.spentNanos = env.nanos() - order.startedAt;
        return calls.start(call).thenCompose(answer -> {
            if (!(answer instanceof RosterAnswer.Count(long count))) {
                return CompletableFuture.completedFuture(answer);
            }
            return order.caller.stillWaits()
                    ? call(new RosterRequest.Order(order.change, order.token, count), order)
                    : CompletableFuture.failedFuture(Caller.gone());
        });
    }
}
