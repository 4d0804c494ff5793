package dev.hopmail.core.parcel;

/** Cargo on the channel to one depot. */
public record Parcel(Id id, Cargo cargo) {
    /** How much of its backlog is given room in the heap: a window of pieces, and the largest message. The rest must spill. */
    public static final long BACKLOG_IN_HEAP_BYTES = 8 << 20;

    /** A parcel's number on its channel, with the group at the channel's other end. */
    public record Id(int group, long number) {}
}
