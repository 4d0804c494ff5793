package dev.hopmail.client;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** An agent's committed state at one moment. */
public record AgentState(Location location, Map<String, byte[]> values) {
    public <T> Optional<T> get(StateKey<T> key) {
        return Optional.ofNullable(values.get(key.name())).map(key::decode);
    }

    /** A copy of all of a map's entries. */
    public <K, V> SortedMap<K, V> get(StateMap<K, V> map) {
        SortedMap<K, V> entries = new TreeMap<>();
        map.keysAmong(values.keySet()).forEach(key -> get(map.entry(key)).ifPresent(value -> entries.put(key, value)));
        return entries;
    }
}
