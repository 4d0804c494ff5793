package dev.hopmail.client;

import dev.hopmail.api.StateKey;
import java.util.Map;
import java.util.Optional;

/** An agent's committed state at one moment. */
public record AgentState(Location location, Map<String, byte[]> values) {
    public <T> Optional<T> get(StateKey<T> key) {
        return Optional.ofNullable(values.get(key.name())).map(key::decode);
    }
}
