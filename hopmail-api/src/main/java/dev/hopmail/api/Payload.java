package dev.hopmail.api;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A value as it is stored and sent.
 *
 * @param kind the simple name of the value's class, or empty for raw bytes
 * @param bytes JSON, or the raw bytes
 */
public record Payload(String kind, byte[] bytes) {
    public static final Payload EMPTY = new Payload("", new byte[0]);

    // Loaded on first use, so that a host whose agents use only bytes never pays for Jackson.
    private static final class Json {
        // An unknown field, or a fraction for a whole number, is an error. Otherwise the next write would drop it.
        static final JsonMapper MAPPER = JsonMapper.builder()
                .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .build();

        private static final Pattern BRACKET_PLACE = Pattern.compile(" \\([^(]* at \\[Source: REDACTED.*");

        static <T> T read(byte[] bytes, Class<T> type) {
            try {
                return MAPPER.readValue(bytes, type);
            } catch (JacksonException e) {
                // The message becomes a pause's reason, and its place in the input says only that it is redacted.
                Matcher bracket = BRACKET_PLACE.matcher(e.getOriginalMessage());
                throw (bracket.find() ? new StreamReadException(null, bracket.replaceFirst("")) : e).clearLocation();
            }
        }
    }

    /** Encodes a record, string, number or other JSON value. A {@code byte[]} is copied, and a payload is kept. */
    public static Payload of(Object value) {
        return switch (value) {
            case Payload payload -> payload;
            case byte[] raw -> new Payload("", raw.clone());
            default -> new Payload(value.getClass().getSimpleName(), Json.MAPPER.writeValueAsBytes(value));
        };
    }

    public boolean is(Class<?> type) {
        return kind.equals(type == byte[].class ? "" : type.getSimpleName());
    }

    /** Decodes the value, and throws if it does not fit the type. */
    public <T> T as(Class<T> type) {
        return type == byte[].class ? type.cast(bytes.clone()) : Json.read(bytes, type);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Payload that && kind.equals(that.kind) && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return 31 * kind.hashCode() + Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return kind.isEmpty() ? bytes.length + " bytes" : kind + " " + new String(bytes, StandardCharsets.UTF_8);
    }
}
