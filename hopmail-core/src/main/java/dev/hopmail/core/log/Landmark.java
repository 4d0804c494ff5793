package dev.hopmail.core.log;

import dev.hopmail.core.codec.Since;

/**
 * A committed entry, for a witness to keep.
 *
 * @param boot its leader's, which tells it from an entry that took its place after a rollback
 * @param seal shows that its group issued it
 * @param digest the log's there, which tells it from an entry that the same leader wrote after going back, or 0
 * @param digestSeal apart from the other, since a server that is not known to have level 7 is shown no digest
 */
public record Landmark(
        LogPosition position,
        long boot,
        long seal,
        @Since(7) long digest,
        @Since(7) long digestSeal) {
    public static final Landmark NONE = new Landmark(LogPosition.START, 0, 0);

    public Landmark(LogPosition position, long boot, long seal) {
        this(position, boot, seal, Digests.UNKNOWN, 0);
    }

    /** Tells it from other landmarks, and from a part of itself. */
    public long id() {
        return seal ^ digestSeal;
    }
}
