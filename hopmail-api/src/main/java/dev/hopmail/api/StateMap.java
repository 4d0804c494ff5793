package dev.hopmail.api;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;

/**
 * Names a map in an agent's state whose entries are stored apart, so that a turn pays only for those that it reads or
 * writes. Each entry is an ordinary value, under the key {@code name/key}.
 *
 * {@snippet :
 * static final StateMap<String, Reading> METERS = StateMap.of("meters", String.class, Reading.class);
 *
 * turn.map(METERS).put(reading.meter(), reading);
 * }
 *
 * @param <K> {@code String}, {@code Integer}, {@code Long}, {@code UUID} or an enum
 * @see Turn#map
 */
public final class StateMap<K, V> {
    /** Ends a map's name in the names of its entries. */
    public static final char SEPARATOR = '/';

    private static final Map<Class<?>, Function<String, Object>> PARSERS = Map.of(
            String.class, text -> text,
            Integer.class, Integer::valueOf,
            Long.class, Long::valueOf,
            UUID.class, UUID::fromString);

    private final Class<K> keyType;
    private final StateKey<V> values;
    private final String prefix;

    private StateMap(Class<K> keyType, StateKey<V> values) {
        if (Limits.checkText("a map's", values.name()).indexOf(SEPARATOR) >= 0) {
            throw new IllegalArgumentException("a map's name must not contain " + SEPARATOR + ": " + values.name());
        }
        if (!keyType.isEnum() && !PARSERS.containsKey(keyType)) {
            throw new IllegalArgumentException("the keys of " + values.name()
                    + " must be String, Integer, Long, UUID or an enum, not " + keyType.getSimpleName());
        }
        this.keyType = keyType;
        this.values = values;
        this.prefix = values.name() + SEPARATOR;
    }

    public static <K, V> StateMap<K, V> of(String name, Class<K> keyType, Class<V> valueType) {
        return new StateMap<>(keyType, StateKey.of(name, valueType));
    }

    /** A map whose values have a generic type. */
    public static <K, V> StateMap<K, V> of(String name, Class<K> keyType, ValueType<V> valueType) {
        return new StateMap<>(keyType, StateKey.of(name, valueType));
    }

    public String name() {
        return values.name();
    }

    public Class<K> keyType() {
        return keyType;
    }

    /** Names one entry. */
    public StateKey<V> entry(K key) {
        String text = key instanceof Enum<?> constant ? constant.name() : key.toString();
        return new StateKey<>(prefix + text, values.type(), values.genericType());
    }

    /**
     * The keys of this map's entries among these names of values, in their natural order.
     *
     * @throws IllegalStateException if one was stored with another type of key
     */
    public NavigableSet<K> keysAmong(Collection<String> names) {
        NavigableSet<K> keys = new TreeSet<>();
        names.stream().filter(name -> name.startsWith(prefix)).map(this::keyOf).forEach(keys::add);
        return keys;
    }

    @SuppressWarnings("unchecked")
    private K keyOf(String name) {
        String text = name.substring(prefix.length());
        try {
            K key = keyType.cast(
                    keyType.isEnum()
                            ? Enum.valueOf(keyType.asSubclass(Enum.class), text)
                            : Objects.requireNonNull(PARSERS.get(keyType)).apply(text));
            if (!entry(key).name().equals(name)) {
                throw new IllegalArgumentException("it would be written as " + key);
            }
            return key;
        } catch (IllegalArgumentException e) {
            throw new IllegalStateException(
                    "the key of the stored entry " + name + " is no " + keyType.getSimpleName(), e);
        }
    }

    @Override
    public String toString() {
        return "StateMap[" + name() + "]";
    }
}
