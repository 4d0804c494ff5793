package dev.hopmail.testkit;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Turn;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.state.Health;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Keeps what handlers throw, since the cluster itself keeps only the message. */
final class Mishaps {
    private final Map<String, Throwable> latest = new HashMap<>();

    private final Runnable onThrow;

    Mishaps(Runnable onThrow) {
        this.onThrow = onThrow;
    }

    Agent watching(Agent agent) {
        return (Agent) Proxy.newProxyInstance(
                Agent.class.getClassLoader(), new Class<?>[] {Agent.class}, (_, method, arguments) -> {
                    try {
                        return method.invoke(agent, arguments);
                    } catch (InvocationTargetException e) {
                        Throwable cause = Objects.requireNonNull(e.getCause());
                        latest.put(((Turn) arguments[0]).self(), cause);
                        onThrow.run();
                        throw cause;
                    }
                });
    }

    /** Fails the test, unless it was an operator who paused the agent. */
    void report(DepotStatus.Alert paused) {
        if (!Health.isOrder(paused.detail())) {
            throw new AssertionError(paused.subject() + " is paused: " + paused.detail(), latest.get(paused.subject()));
        }
    }
}
