package dev.hopmail.core.parcel;

/** What a group knows of the last restore. It goes with each parcel, since the target may have been founded since. */
public record LastRestore(long stamp, long quietUntilMicros) {}
