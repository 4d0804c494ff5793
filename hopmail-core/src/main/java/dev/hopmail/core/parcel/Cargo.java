package dev.hopmail.core.parcel;

/** What a parcel holds. It must encode to the same bytes on every member. */
public interface Cargo {
    /** The agent's. */
    String name();

    /** Roughly its encoded size. */
    long weight();

    /** Whether it holds readings of its sender's steady clock. */
    default boolean timed() {
        return false;
    }

    /** The heap that it takes. */
    default long footprint() {
        return weight();
    }
}
