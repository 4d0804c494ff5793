package dev.hopmail.client;

import dev.hopmail.api.Payload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why an agent is stuck, and what it waits for.
 *
 * @param failure what it is paused on, or null
 * @param timers the 50 that fall due first
 * @param receivers the 50 for whom most of its mail waits
 * @param commands those of its 50 oldest unfinished effects
 * @param skipped oldest first
 */
public record Diagnosis(
        @Nullable Failure failure,
        List<PendingTimer> timers,
        List<Receiver> receivers,
        List<Command> commands,
        List<Skipped> skipped) {
    /** Larger content is read with {@link Client#failure}. */
    public static final int CONTENT_BYTES = 8 << 10;

    /** A timer that is set. */
    public record PendingTimer(String name, long dueMicros) {}

    /** The mail in the outbox for one agent, and why it waits. */
    public record Receiver(String name, int messages, long bytes, String reason) {}

    /** An effect's command. Its {@code content} is null if it is over {@link #CONTENT_BYTES}. */
    public record Command(
            String effect, int bytes, @Nullable Payload content) {}

    /**
     * What an operator skipped.
     *
     * @param resendable whether it is a message that has not been sent again since
     */
    public record Skipped(Failure failure, long micros, String operator, boolean resendable) {}
}
