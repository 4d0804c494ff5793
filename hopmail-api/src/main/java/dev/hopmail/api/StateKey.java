package dev.hopmail.api;

import dev.hopmail.api.json.Kinds;
import dev.hopmail.api.json.Values;
import java.lang.reflect.Type;
import java.util.Objects;

/**
 * Names one value of an agent's state. A {@code byte[]} is stored as it is, and anything else as JSON.
 *
 * @param genericType {@code type} with its type arguments, if it has any
 */
public record StateKey<T>(String name, Class<T> type, Type genericType) {
    public StateKey(String name, Class<T> type) {
        this(name, type, type);
    }

    public static <T> StateKey<T> of(String name, Class<T> type) {
        return new StateKey<>(name, type);
    }

    /** A key for a generic type: {@code StateKey.of("taps", new ValueType<Map<Long, Tap>>() {})}. */
    @SuppressWarnings("unchecked")
    public static <T> StateKey<T> of(String name, ValueType<T> type) {
        return new StateKey<>(name, (Class<T>) Kinds.erase(type.type()), type.type());
    }

    public static StateKey<byte[]> bytes(String name) {
        return new StateKey<>(name, byte[].class);
    }

    /** Throws {@link IllegalArgumentException}, naming the field, if {@link #decode} would give another value. */
    public byte[] encode(T value) {
        Objects.requireNonNull(value, "a key's value cannot be null; remove the key instead");
        return type == byte[].class ? ((byte[]) value).clone() : Values.writeState(value, genericType, name);
    }

    @SuppressWarnings("unchecked")
    public T decode(byte[] stored) {
        return (T) (type == byte[].class ? stored.clone() : Values.read(stored, genericType));
    }
}
