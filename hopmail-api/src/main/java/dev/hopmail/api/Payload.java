package dev.hopmail.api;

import dev.hopmail.api.json.EnumMarks;
import dev.hopmail.api.json.GetterMarks;
import dev.hopmail.api.json.Kinds;
import dev.hopmail.api.json.Values;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value as it is stored and sent.
 *
 * @param kind the simple name of the value's class, with any type arguments that name a user's class, or empty for raw bytes
 * @param bytes JSON, or the raw bytes
 */
public record Payload(String kind, byte[] bytes) {
    public static final Payload EMPTY = new Payload("", new byte[0]);

    /**
     * Encodes a record, string, number or other JSON value. A {@code byte[]} is copied, and a payload is kept.
     *
     * @throws IllegalArgumentException naming the field, if {@link #as} would give another value
     */
    public static Payload of(Object value) {
        return switch (value) {
            case Payload payload -> payload;
            case byte[] raw -> new Payload("", raw.clone());
            default -> {
                Class<?> type = Kinds.classOf(value);
                yield new Payload(type.getSimpleName(), Values.write(value, type, type.getSimpleName()));
            }
        };
    }

    /** Encodes a value of a generic type, for {@link #as(ValueType)}. */
    public static <T> Payload of(T value, ValueType<T> type) {
        String kind = Kinds.of(value, type.type());
        return value instanceof byte[] ? of(value) : new Payload(kind, Values.write(value, type.type(), kind));
    }

    /**
     * Encodes a value for a reader outside the cluster. Such a reader knows no Java classes, so an {@code Object} field
     * or a map without type arguments may hold anything that has a JSON form.
     */
    public static Payload forOutside(Object value) {
        if (value instanceof Payload || value instanceof byte[]) {
            return of(value);
        }
        Class<?> type = Kinds.classOf(value);
        return new Payload(type.getSimpleName(), Values.writeForOutside(value, type));
    }

    /** As {@link #forOutside}, with no spacing, which a device's parser may not expect. */
    static Payload forDevice(Object value) {
        Payload payload = forOutside(value);
        if (value instanceof Payload || value instanceof byte[]) {
            return payload.kind.isEmpty()
                    ? payload
                    : new Payload(payload.kind, GetterMarks.removedIfJson(EnumMarks.removed(payload.bytes)));
        }
        return new Payload(payload.kind, GetterMarks.removed(EnumMarks.removed(payload.bytes)));
    }

    /** Whether its kind is that class, or one that a sealed type permits. */
    public boolean is(Class<?> type) {
        return type == byte[].class ? kind.isEmpty() : Kinds.classNamed(kind, type) != null;
    }

    /** Decodes the value. Throws if it does not fit the type, or if its kind is another class. */
    @SuppressWarnings("unchecked")
    public <T> T as(Class<T> type) {
        return (T) decode(type);
    }

    @SuppressWarnings("unchecked")
    public <T> T as(ValueType<T> type) {
        return (T) decode(type.type());
    }

    private Object decode(Type type) {
        return byte[].class.equals(type) ? bytes.clone() : Values.readMessage(kind, bytes, type);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Payload that && kind.equals(that.kind) && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return 31 * kind.hashCode() + Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return kind.isEmpty()
                ? bytes.length + " bytes"
                : kind + " " + new String(GetterMarks.removed(EnumMarks.removed(bytes)), StandardCharsets.UTF_8);
    }
}
