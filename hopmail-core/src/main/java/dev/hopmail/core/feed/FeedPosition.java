package dev.hopmail.core.feed;

import java.util.List;

/**
 * A place between two records in one home's part of a feed.
 *
 * @param offset that of the next record
 * @param check a running checksum of all earlier ones, by which any other history is told from this
 * @param forks the restores that led to this history, oldest first
 */
public record FeedPosition(long offset, int check, List<Fork> forks) {
    /** The restore that began that era kept the records before that offset. */
    public record Fork(long era, long offset, int check) {}
}
