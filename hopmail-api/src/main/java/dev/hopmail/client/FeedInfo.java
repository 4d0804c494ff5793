package dev.hopmail.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How much of a feed is kept.
 *
 * @param partitionBytes what each partition may keep
 * @param trimmed how many records have made way for newer ones
 * @param wholeSince no later record has been trimmed. Null if none has been at all
 * @param restored the time of the last restore, which took back the records that were newer than its backup
 */
public record FeedInfo(
        String name,
        int partitions,
        long partitionBytes,
        long records,
        long bytes,
        long trimmed,
        @Nullable Instant wholeSince,
        @Nullable Instant restored) {}
