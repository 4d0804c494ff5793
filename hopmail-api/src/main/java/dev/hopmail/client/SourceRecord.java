package dev.hopmail.client;

import dev.hopmail.api.Payload;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One record of a {@link Source}.
 *
 * @param position from 0 up. It rises from each of an agent's records to the next, with any gaps
 * @param time when the record was made, which is the same in each replay, or null. The message's age counts from then
 */
public record SourceRecord(
        String agent,
        long position,
        @Nullable Instant time,
        Payload payload,
        @Nullable String traceparent) {}
