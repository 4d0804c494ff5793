package dev.hopmail.core.log;

import dev.hopmail.core.codec.Since;

/**
 * A committed entry, for a witness to keep.
 *
 * @param boot its leader's, which tells it from an entry that took its place after a rollback
 * @param seal shows that its group issued it
 * @param digest the log's there, which tells it from an entry that the same leader wrote after going back, or 0
 */
public record Landmark(
        LogPosition position,
        long boot,
        long seal,
        @Since(7) long digest) {
    public static final Landmark NONE = new Landmark(LogPosition.START, 0, 0);

    public Landmark(LogPosition position, long boot, long seal) {
        this(position, boot, seal, Digests.UNKNOWN);
    }

    /** A level that its group had reached when it issued it. */
    public int level() {
        return digest == Digests.UNKNOWN ? 0 : Digests.LEVEL;
    }
}
