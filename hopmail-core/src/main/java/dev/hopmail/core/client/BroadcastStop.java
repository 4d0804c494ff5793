package dev.hopmail.core.client;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.call.AgentRequest.Verb;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerRequest;
import java.util.concurrent.CompletableFuture;

/** Retires a broadcast's couriers with its coordinator. By themselves they would hear of that only after sending more. */
final class BroadcastStop {
    private BroadcastStop() {}

    /** That order's answer. If it stops a broadcast, it comes once no courier can send any more. */
    static CompletableFuture<Answer> after(
            ClientNode client, String agent, Verb verb, CompletableFuture<Answer> order) {
        if (verb != Verb.RETIRE || !Broadcaster.isCoordinator(agent)) {
            return order;
        }
        // Even if it has retired already, since an earlier caller may have died at this point.
        return Futures.failsWith(order, Problem.RETIRED)
                .thenCompose(_ -> retireCouriers(client, agent))
                .thenCompose(_ -> order);
    }

    private static CompletableFuture<Void> retireCouriers(ClientNode client, String coordinator) {
        return client.agents(
                        new ServerRequest.ListAgents("", Integer.MAX_VALUE, coordinator + "/", Courier.TYPE, "", null))
                .thenCompose(couriers -> Futures.forEach(
                        couriers,
                        courier -> Futures.failsWith(client.retire(courier.name()), Problem.RETIRED)
                                .thenAccept(_ -> {})))
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(new HopmailException(
                        Problem.TIMEOUT,
                        coordinator + " is retired, but its couriers may go on sending, so repeat the order: "
                                + Calls.cause(thrown).getMessage())));
    }
}
