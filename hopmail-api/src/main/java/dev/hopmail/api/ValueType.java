package dev.hopmail.api;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/** Names a generic type, which a class literal cannot: {@code new ValueType<Map<Long, String>>() {}}. */
@SuppressWarnings("UnusedTypeParameter") // Read by reflection.
public abstract class ValueType<T> {
    private final Type type;

    protected ValueType() {
        if (!(getClass().getGenericSuperclass() instanceof ParameterizedType named)) {
            throw new IllegalArgumentException("name the type, as in: new ValueType<List<Long>>() {}");
        }
        type = named.getActualTypeArguments()[0];
    }

    final Type type() {
        return type;
    }
}
