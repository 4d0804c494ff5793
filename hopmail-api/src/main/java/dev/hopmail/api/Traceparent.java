package dev.hopmail.api;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The header of W3C Trace Context. */
public final class Traceparent {
    private static final Pattern VALID = Pattern.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}");

    private Traceparent() {}

    /** An invalid header is ignored, as the standard asks. */
    public static @Nullable String orNull(@Nullable String header) {
        return header != null && VALID.matcher(header).matches() ? header : null;
    }
}
