package dev.hopmail.core.client;

import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.roster.RosterAnswer;
import dev.hopmail.core.roster.RosterRequest;
import java.util.concurrent.CompletableFuture;

/** Gives one order to the roster. Each count has a call of its own, so a late answer cannot renew an order that was obeyed. */
record RosterOrder(Calls calls, RosterRequest.Change change, long token) {
    CompletableFuture<Answer> give() {
        return call(new RosterRequest.CountOrders());
    }

    private CompletableFuture<Answer> call(Request request) {
        return calls.start(calls.to(new Attempt.Leader(ClusterMap.ROSTER), request))
                .thenCompose(answer -> answer instanceof RosterAnswer.Count(long count)
                        ? call(new RosterRequest.Order(change, token, count))
                        : CompletableFuture.completedFuture(answer));
    }
}
