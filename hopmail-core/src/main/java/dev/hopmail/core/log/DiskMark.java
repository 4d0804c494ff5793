package dev.hopmail.core.log;

/**
 * What a disk notes about itself until its group vouches for it, so that a restart forgets none of it. The ordinals are stored.
 */
public enum DiskMark {
    NONE,
    /** It has voted for its group's first leader, when there was nothing to lose. So its log may rightly be empty. */
    FOUNDER,
    /** Its last write could not be read. A power cut does that, but so does damage to a write that was acknowledged. */
    TORN,
    /** It was empty when it began to copy a leader's log. */
    EMPTIED,
    DAMAGED;

    /** Whether the disk is known to lack what it may have promised. */
    public boolean flawed() {
        return this == EMPTIED || this == DAMAGED;
    }
}
