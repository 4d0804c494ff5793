package dev.hopmail.api;

import java.lang.reflect.Type;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.exc.InvalidDefinitionException;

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

    /** Whether a client or a source sent it, and not an agent. */
    @NeedsLevel(6)
    public boolean fromOutside() {
        return sender.startsWith("@");
    }

    /** Throws {@link UnreadableMessage} if it does not fit the type. */
    public <T> T as(Class<T> type) {
        try {
            return present(payload.as(type), type);
        } catch (JacksonException | IllegalArgumentException e) {
            throw blamed(e);
        }
    }

    public <T> T as(ValueType<T> type) {
        try {
            return present(payload.as(type), type.type());
        } catch (JacksonException | IllegalArgumentException e) {
            throw blamed(e);
        }
    }

    /** Any JSON fits an {@code Object}. */
    private static <T> T present(T value, Type type) {
        if (value == null && !type.equals(Object.class)) {
            throw new IllegalArgumentException("the message is null, and not a " + type.getTypeName());
        }
        return value;
    }

    /** A class that no message could fit is the code's fault. */
    private static RuntimeException blamed(RuntimeException thrown) {
        return thrown instanceof InvalidDefinitionException ? thrown : new UnreadableMessage(thrown);
    }
}
