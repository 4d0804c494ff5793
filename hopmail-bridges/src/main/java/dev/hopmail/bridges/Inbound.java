package dev.hopmail.bridges;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Traceparent;
import dev.hopmail.api.json.CanonicalJson;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** A record as its broker gave it. Each accessor throws {@link IllegalArgumentException} if the record lacks what is asked. */
final class Inbound {
    /** Publishers choose the names, so no table may keep them. */
    private static final JsonMapper JSON = new JsonMapper(JsonFactory.builder()
            .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .build());

    private static final ObjectReader TREES = JSON.reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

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
        String text = known != null ? known : field(name.startsWith(".") ? name : "." + name);
        if (text.isEmpty()) {
            throw new IllegalArgumentException("the record has no {" + name + "}");
        }
        return text;
    }

    /** Some devices write 12 as 12.0, so a number is given in its plainest form. */
    private String field(String path) {
        JsonNode field = json().at(path.replace("~", "~0").replace("/", "~1").replace('.', '/'));
        if (field.isFloatingPointNumber()) {
            BigDecimal number = field.decimalValue();
            return Math.abs((long) number.scale()) > Limits.NAME_CHARS
                    ? number.toString()
                    : number.stripTrailingZeros().toPlainString();
        }
        return field.isValueNode() && !field.isNull() ? field.asString() : "";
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
        try (JsonParser parser = JSON.createParser(checked())) {
            byte[] value = parser.nextToken() == null ? null : CanonicalJson.read(parser);
            if (value == null || parser.nextToken() != null) {
                throw new IllegalArgumentException("the record is not one JSON value");
            }
            return new Payload(kind, value);
        } catch (JacksonException e) {
            throw notJson(e);
        }
    }

    /** Its fields take many times its bytes, and only those are counted while it waits. */
    void forgetFields() {
        json = null;
    }

    private JsonNode json() {
        try {
            json = json == null ? TREES.readTree(checked()) : json;
            return json;
        } catch (JacksonException e) {
            throw notJson(e);
        }
    }

    /** Without its table of names, the parser replaces what is not UTF-8. JSON in UTF-16 or UTF-32 soon has a zero. */
    private byte[] checked() {
        byte[] all = bytes();
        boolean wide = IntStream.range(0, Math.min(4, all.length)).anyMatch(i -> all[i] == 0);
        if (!wide && !ByteBufUtil.isText(Unpooled.wrappedBuffer(all), StandardCharsets.UTF_8)) {
            throw new IllegalArgumentException("the record is not valid JSON: it is not UTF-8");
        }
        return all;
    }

    private static IllegalArgumentException notJson(JacksonException e) {
        return new IllegalArgumentException("the record is not valid JSON: " + e.getOriginalMessage(), e);
    }
}
