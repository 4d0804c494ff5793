package dev.hopmail.api;

/** Names one value of an agent's state. A {@code byte[]} is stored as it is, and anything else as JSON. */
public record StateKey<T>(String name, Class<T> type) {
    public static <T> StateKey<T> of(String name, Class<T> type) {
        return new StateKey<>(name, type);
    }

    public static StateKey<byte[]> bytes(String name) {
        return new StateKey<>(name, byte[].class);
    }

    public byte[] encode(T value) {
        return Payload.of(value).bytes();
    }

    public T decode(byte[] stored) {
        return new Payload(name, stored).as(type);
    }
}
