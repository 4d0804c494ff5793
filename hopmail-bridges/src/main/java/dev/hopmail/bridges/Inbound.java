package dev.hopmail.bridges;

import dev.hopmail.api.Payload;
import dev.hopmail.api.Traceparent;
import dev.hopmail.api.json.CanonicalJson;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A record as its broker gave it. Each accessor throws {@link IllegalArgumentException} if the record lacks what is asked. */
final class Inbound {
    private final Supplier<String> origin;
    private final byte @Nullable [] bytes;
    private final Function<String, @Nullable String> envelope;
    private @Nullable JsonNode json;

    /** {@code envelope} gives what the broker knows of it by name, such as its topic. */
    Inbound(Supplier<String> origin, byte @Nullable [] bytes, Function<String, @Nullable String> envelope) {
        this.origin = origin;
        this.bytes = bytes;
        this.envelope = envelope;
    }

    /** Where a person can find it. */
    String origin() {
        return origin.get();
    }

    byte[] bytes() {
        return bytes == null ? new byte[0] : bytes;
    }

    /** A part of its envelope, or else a field of its JSON, with dots between levels. */
    String text(String name) {
        String known = envelope.apply(name);
        if (known != null) {
            return known;
        }
        JsonNode field = json().at((name.startsWith(".") ? name : "." + name).replace('.', '/'));
        if (!field.isValueNode() || field.isNull()) {
            throw new IllegalArgumentException("the record has no {" + name + "}");
        }
        return field.asString();
    }

    @Nullable
    String traceparent() {
        return Traceparent.orNull(envelope.apply("header.traceparent"));
    }

    /** Raw bytes for an empty kind. */
    Payload payload(String kind) {
        if (kind.isEmpty()) {
            return new Payload("", bytes());
        }
        try (JsonParser parser = JsonMapper.shared().createParser(bytes())) {
            byte[] value = parser.nextToken() == null ? null : CanonicalJson.read(parser);
            if (value == null || parser.nextToken() != null) {
                throw new IllegalArgumentException("the record is not one JSON value");
            }
            return new Payload(kind, value);
        } catch (JacksonException e) {
            throw notJson(e);
        }
    }

    private JsonNode json() {
        try {
            json = json == null ? JsonMapper.shared().readTree(bytes()) : json;
            return json;
        } catch (JacksonException e) {
            throw notJson(e);
        }
    }

    private static IllegalArgumentException notJson(JacksonException e) {
        return new IllegalArgumentException("the record is not valid JSON: " + e.getOriginalMessage(), e);
    }
}
