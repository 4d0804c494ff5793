package dev.hopmail.client;

import dev.hopmail.api.Payload;
import org.jspecify.annotations.Nullable;

/**
 * A message, timer or arrival that an agent's handler failed on.
 *
 * @param id names it, for {@link Client#skip}, {@link Client#resend} and {@link Client#failure}
 * @param what such as "a message from meter-7" or "the timer poll"
 * @param bytes the size of its content
 * @param content null if it has none, and in a {@link Diagnosis} if it is over {@link Diagnosis#CONTENT_BYTES}
 * @param error why the agent was paused, with the stack trace
 */
public record Failure(
        String id, String what, int bytes, @Nullable Payload content, String error) {}
