package dev.hopmail.core.parcel;

/** Cargo on the channel to one depot. */
public record Parcel(Id id, Cargo cargo) {
    /** A parcel's number on its channel, with the group at the channel's other end. */
    public record Id(int group, long number) {}
}
