package dev.hopmail.api;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A message, as its receiver sees it.
 *
 * @param sender an agent's name, or {@code @} and the name of an outside sender
 * @param age time since the message was sent, as far as the two clocks agree
 * @param traceparent the W3C trace context, which all that this turn does carries onward
 */
public record Message(
        String sender,
        Payload payload,
        Duration age,
        @Nullable String traceparent) {
    public boolean is(Class<?> type) {
        return payload.is(type);
    }

    public <T> T as(Class<T> type) {
        return payload.as(type);
    }

    public <T> T as(ValueType<T> type) {
        return payload.as(type);
    }
}
