package dev.hopmail.core.feed;

/** The pieces of one home's part of a feed, as a snapshot holds them. */
public final class FeedPart {
    /**
     * All but its records.
     *
     * @param first the position before the oldest that is kept
     * @param trimmedMicros the latest time of any that has been trimmed
     * @param resizes how often an operator has set {@code keepBytes}
     */
    public record Head(Feed feed, FeedPosition first, long trimmedMicros, long keepBytes, long resizes) {}

    /** The next records, each as its running checksum and its {@link KeptRecord} with a length. */
    public record Page(Feed feed, byte[] records, boolean sealed) {}

    private FeedPart() {}
}
