package dev.hopmail.core.broadcast;

import dev.hopmail.api.Agent;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The agent types that every host has, whatever is deployed. The dot keeps their names apart from those of classes. */
public final class SystemAgents {
    private static final Map<String, Agent> BY_TYPE =
            Map.of(Coordinator.TYPE, new Coordinator(), Courier.TYPE, new Courier());

    private SystemAgents() {}

    public static boolean has(String type) {
        return BY_TYPE.containsKey(type);
    }

    public static @Nullable Agent ofType(String type) {
        return BY_TYPE.get(type);
    }
}
