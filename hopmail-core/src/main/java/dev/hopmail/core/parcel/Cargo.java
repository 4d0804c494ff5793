package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Slice;
import java.util.List;
import java.util.function.Supplier;

/** What a parcel holds. It must encode to the same bytes on every member. */
public interface Cargo {
    /** The agent's. */
    String name();

    /** Roughly its encoded size. */
    long weight();

    /** Encodes each part in which it travels, when asked. The first is a {@code Cargo}, and its kind says what follows. */
    default List<Supplier<Slice>> parts() {
        return List.of(() -> Pieces.encode(Cargo.class, this, footprint()));
    }

    /** Whether it holds readings of its sender's steady clock. */
    default boolean timed() {
        return false;
    }

    /** The heap that it takes. */
    default long footprint() {
        return weight();
    }
}
