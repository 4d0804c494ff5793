package dev.hopmail.core.parcel;

/** What a group knew of the last restore, and sent with each parcel. Only format 4 holds it. */
public record LastRestore(long stamp, long quietUntilMicros) {}
