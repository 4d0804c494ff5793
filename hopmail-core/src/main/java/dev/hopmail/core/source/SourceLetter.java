package dev.hopmail.core.source;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * A source's record on its way to its agent. Its sender computes the {@code digest} of its content and time, so no member need.
 *
 * @param passesOne whether a record just before it was given up
 * @param sighting only for a spooled event
 */
public record SourceLetter(
        long position,
        long micros,
        int digest,
        Payload payload,
        @Nullable String traceparent,
        @Since(7) boolean passesOne,
        @Since(9) @Nullable Sighting sighting) {
    public static final long NO_TIME = 0;

    public SourceLetter(long position, long micros, int digest, Payload payload, @Nullable String traceparent) {
        this(position, micros, digest, payload, traceparent, false);
    }

    public SourceLetter(
            long position, long micros, int digest, Payload payload, @Nullable String traceparent, boolean passesOne) {
        this(position, micros, digest, payload, traceparent, passesOne, null);
    }

    private static final int SIGHTING_BYTES = 48;
    private static final int OVERHEAD_BYTES = 100;

    public SourceLetter passingOne() {
        return new SourceLetter(position, micros, digest, payload, traceparent, true, sighting);
    }

    public SourceLetter with(@Nullable Sighting given) {
        return new SourceLetter(position, micros, digest, payload, traceparent, passesOne, given);
    }

    /** At least its encoded size. */
    public int bytes() {
        return OVERHEAD_BYTES
                + (sighting == null ? 0 : SIGHTING_BYTES)
                + 3 * payload.kind().length()
                + payload.bytes().length;
    }
}
