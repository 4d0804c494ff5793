package dev.hopmail.runtime.fault;

import dev.hopmail.core.codec.Codec;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Orders and reports as lines of text, marked so that anything else the JVM prints can be told from them. */
final class ControlLines {
    private static final String MARK = "@hopmail ";

    private ControlLines() {}

    static <T> byte[] encode(Class<T> type, T value) {
        String line = MARK + Base64.getEncoder().encodeToString(Codec.of(type).encode(value)) + "\n";
        return line.getBytes(StandardCharsets.US_ASCII);
    }

    static <T> @Nullable T decode(Class<T> type, String line) {
        int mark = line.indexOf(MARK);
        return mark < 0
                ? null
                : Codec.of(type).decode(Base64.getDecoder().decode(line.substring(mark + MARK.length())));
    }
}
