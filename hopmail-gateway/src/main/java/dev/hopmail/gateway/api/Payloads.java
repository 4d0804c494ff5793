package dev.hopmail.gateway.api;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.json.JsonText;
import dev.hopmail.gateway.http.Fields;
import dev.hopmail.gateway.http.HttpProblem;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Messages and state values in JSON: {@code value} for JSON itself, {@code base64} for other bytes. */
final class Payloads {
    static final List<String> FIELDS = List.of("kind", "value", "base64");

    private Payloads() {}

    static Payload read(Fields message) {
        byte[] value = message.message();
        message.require((value == null) == message.has("base64"), "value", "given, or else base64, but not both");
        Payload payload;
        if (value == null) {
            payload = new Payload(Objects.requireNonNullElse(message.optionalText("kind"), ""), decode(message));
        } else {
            String kind = message.has("kind") ? message.text("kind") : "";
            message.require(!kind.isEmpty(), "kind", "the simple name of the message's class, such as \"Reading\"");
            payload = new Payload(kind, value);
        }
        try {
            return Limits.checkSize(payload);
        } catch (IllegalArgumentException e) {
            throw HttpProblem.ofStatus(413, String.valueOf(e.getMessage()));
        }
    }

    private static byte[] decode(Fields message) {
        try {
            return Base64.getDecoder().decode(message.text("base64"));
        } catch (IllegalArgumentException e) {
            throw HttpProblem.invalid("base64 is not valid Base64: " + e.getMessage());
        }
    }

    static long bytes(@Nullable Payload payload) {
        return payload == null ? 0 : payload.bytes().length;
    }

    static Map<String, Object> write(Payload payload) {
        Map<String, Object> message = new LinkedHashMap<>(Map.of("kind", payload.kind()));
        message.putAll(payload.kind().isEmpty() ? raw(payload.bytes()) : value(payload.bytes()));
        return message;
    }

    static Map<String, Object> raw(byte[] bytes) {
        return Map.of("base64", bytes);
    }

    /** State does not record which values are JSON. Each that Hopmail encoded is. */
    static Map<String, Object> value(byte[] bytes) {
        try {
            return Map.of("value", JsonText.of(bytes));
        } catch (IllegalArgumentException notJson) {
            return raw(bytes);
        }
    }
}
