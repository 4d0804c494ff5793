package dev.hopmail.core.mail;

import dev.hopmail.api.Payload;
import dev.hopmail.core.store.Footprint;
import org.jspecify.annotations.Nullable;

/** What a letter says. A depot has no need to read that, and keeps it as an {@link EncodedContent}. */
public record Content(Payload payload, @Nullable String traceparent) {
    public static final int NO_TRACEPARENT = -1;

    /** That of its letter, as {@link Footprint}. */
    public static int footprint(int kindChars, int bytes, int traceparentChars) {
        return Footprint.ENTRY
                + (int) Footprint.ofPayload(kindChars, bytes)
                + (traceparentChars == NO_TRACEPARENT ? 0 : Footprint.ITEM + traceparentChars);
    }

    int footprint() {
        return footprint(payload.kind().length(), bytes(), traceparent == null ? NO_TRACEPARENT : traceparent.length());
    }

    /** The length of its payload. */
    public int bytes() {
        return payload.bytes().length;
    }

    @Override
    public String toString() {
        return bytes() + "B";
    }
}
