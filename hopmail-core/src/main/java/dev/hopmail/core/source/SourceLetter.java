package dev.hopmail.core.source;

import dev.hopmail.api.Payload;
import org.jspecify.annotations.Nullable;

/** A source's record on its way to its agent. Its sender computes the {@code digest} of its content and time, so no member need. */
public record SourceLetter(
        long position,
        long micros,
        int digest,
        Payload payload,
        @Nullable String traceparent) {
    public static final long NO_TIME = 0;

    private static final int OVERHEAD_BYTES = 100;

    /** At least its encoded size. */
    public int bytes() {
        return OVERHEAD_BYTES + 3 * payload.kind().length() + payload.bytes().length;
    }
}
