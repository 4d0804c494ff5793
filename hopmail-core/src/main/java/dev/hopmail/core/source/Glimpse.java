package dev.hopmail.core.source;

/** Enough of a record that is yet to be sent to compare it with those that an agent keeps. */
public record Glimpse(long position, int digest) {
    /** In one call. */
    public static final int MOST = 16_384;

    /** At least its encoded size. */
    public static final int BYTES = 16;
}
