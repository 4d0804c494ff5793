package dev.hopmail.client;

import dev.hopmail.api.Payload;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One thing that happened to an agent.
 *
 * @param partition with {@code offset}, its place in its feed. All of an agent's records are in one partition
 * @param sequence rises with each of its agent's records, in whichever feed
 * @param time when it committed
 * @param topic an emit's topic, or what happened, such as {@code recorded} or {@code retired}
 * @param device a command's, or empty
 * @param value an emitted value or a command
 */
public record FeedRecord(
        String feed,
        int partition,
        long offset,
        String agent,
        long sequence,
        Instant time,
        String topic,
        String device,
        Map<String, String> details,
        @Nullable Payload value,
        @Nullable Cause cause) {
    /** Decodes its value. */
    public <T> T as(Class<T> type) {
        if (value == null) {
            throw new IllegalStateException("a record of " + feed + " with the topic " + topic + " has no value");
        }
        return value.as(type);
    }

    /** Empty if it has no such detail. */
    public String detail(String name) {
        return details.getOrDefault(name, "");
    }
}
