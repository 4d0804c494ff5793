package dev.hopmail.core.host;

import dev.hopmail.core.mail.Causes;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The cause that one turn hands to what it does. A turn with none has no such object. */
final class TurnCause {
    /** Past this only the traceparent is handed on, so that a wide fan-out stays within a turn's limit. */
    private static final int MOST_HANDED_CHARS = 1 << 20;

    private final @Nullable String cause;
    private long handedChars;

    /** {@code earlier} is what the same turn had before it gave this reason. */
    TurnCause(Guest guest, Step step, Instant time, String reason, @Nullable TurnCause earlier) {
        cause = Causes.extend(step.cause(guest), guest.name, step.describe(guest, false), time, reason);
        handedChars = earlier == null ? 0 : earlier.handedChars;
    }

    @Nullable
    String hand() {
        handedChars += cause == null ? 0 : cause.length();
        return handedChars <= MOST_HANDED_CHARS ? cause : Causes.traceparent(cause);
    }
}
