package dev.hopmail.testkit;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Turn;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.depot.state.Health;
import dev.hopmail.core.step.WatchedAgent;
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
                WatchedAgent.class.getClassLoader(), new Class<?>[] {WatchedAgent.class}, (_, method, arguments) -> {
                    if (method.getName().equals("inside")) {
                        return agent;
                    } else if (method.getName().equals("failed")) {
                        note((Turn) arguments[0], (Throwable) arguments[1]);
                        return null;
                    }
                    try {
                        return method.invoke(agent, arguments);
                    } catch (InvocationTargetException e) {
                        Throwable cause = Objects.requireNonNull(e.getCause());
                        note((Turn) arguments[0], cause);
                        throw cause;
                    }
                });
    }

    private void note(Turn turn, Throwable thrown) {
        latest.put(turn.self(), thrown);
        onThrow.run();
    }

    /** Fails the test, unless it was an operator who paused the agent. */
    void report(DepotStatus.Alert paused) {
        if (!Health.isOrder(paused.detail())) {
            throw new AssertionError(paused.subject() + " is paused: " + paused.detail(), latest.get(paused.subject()));
        }
    }
}
