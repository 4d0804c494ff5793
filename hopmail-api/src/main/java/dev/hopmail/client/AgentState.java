package dev.hopmail.client;

import dev.hopmail.api.NeedsLevel;
import dev.hopmail.api.StateKey;
import dev.hopmail.api.StateMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * An agent's committed state at one moment.
 *
 * @param rawKeys those whose values were set as {@code byte[]}, though they could pass for JSON
 */
public record AgentState(
        Location location,
        Map<String, byte[]> values,
        @NeedsLevel(7) List<String> rawKeys) {
    public AgentState(Location location, Map<String, byte[]> values) {
        this(location, values, List.of());
    }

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
