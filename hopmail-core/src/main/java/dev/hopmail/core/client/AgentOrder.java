package dev.hopmail.core.client;

import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.node.Env;
import java.util.concurrent.CompletableFuture;

/** One order to an agent. Each count has a call of its own, so that a late answer cannot renew an order that was obeyed. */
final class AgentOrder {
    private final Env env;
    private final Calls calls;
    private final String agent;
    private final AgentRequest.Verb verb;
    private final String argument;
    private final Caller caller;
    private final long token;
    private final long startedAt;

    AgentOrder(Env env, Calls calls, String agent, AgentRequest.Verb verb, String argument, Caller caller) {
        this.env = env;
        this.calls = calls;
        this.agent = agent;
        this.verb = verb;
        this.argument = argument;
        this.caller = caller;
        this.token = env.random().nextLong();
        this.startedAt = env.nanos();
    }

    CompletableFuture<Answer> give() {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        give(AgentRequest.Command.UNCOUNTED, result);
        return result;
    }

    private void give(long after, CompletableFuture<Answer> result) {
        Attempt call = calls.toAgent(agent, new AgentRequest.Command(verb, argument, token, after));
        call.spentNanos = env.nanos() - startedAt;
        var _ = calls.start(call).whenComplete((answer, thrown) -> {
            if (answer instanceof AgentAnswer.Count(long orders)) {
                if (caller.stillWaits()) {
                    give(orders, result);
                } else {
                    result.completeExceptionally(Caller.gone());
                }
            } else if (thrown == null) {
                result.complete(answer);
            } else {
                result.completeExceptionally(thrown);
            }
        });
    }
}
