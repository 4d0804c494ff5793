package dev.hopmail.core.mail;

import dev.hopmail.api.Payload;
import dev.hopmail.core.store.Footprint;
import org.jspecify.annotations.Nullable;

/** What a letter says, and its {@linkplain Causes cause}. A depot has no need to read that, and keeps it as an {@link EncodedContent}. */
public record Content(Payload payload, @Nullable String cause) {
    public static final int NO_CAUSE = -1;

    /** That of its letter, as {@link Footprint}. */
    public static int footprint(int kindChars, int bytes, int causeChars) {
        return Footprint.ENTRY
                + (int) Footprint.ofPayload(kindChars, bytes)
                + (causeChars == NO_CAUSE ? 0 : Footprint.ITEM + causeChars);
    }

    int footprint() {
        return footprint(payload.kind().length(), bytes(), cause == null ? NO_CAUSE : cause.length());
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
