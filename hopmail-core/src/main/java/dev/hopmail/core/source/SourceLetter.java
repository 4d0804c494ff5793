package dev.hopmail.core.source;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * A source's record on its way to its agent. Its sender computes the {@code digest} of its content and time, so no member need.
 *
 * @param passesOne whether a record just before it was given up
 */
public record SourceLetter(
        long position,
        long micros,
        int digest,
        Payload payload,
        @Nullable String traceparent,
        @Since(7) boolean passesOne) {
    public static final long NO_TIME = 0;

    public SourceLetter(long position, long micros, int digest, Payload payload, @Nullable String traceparent) {
        this(position, micros, digest, payload, traceparent, false);
    }

    private static final int OVERHEAD_BYTES = 100;

    public SourceLetter passingOne() {
        return new SourceLetter(position, micros, digest, payload, traceparent, true);
    }

    /** At least its encoded size. */
    public int bytes() {
        return OVERHEAD_BYTES + 3 * payload.kind().length() + payload.bytes().length;
    }
}
