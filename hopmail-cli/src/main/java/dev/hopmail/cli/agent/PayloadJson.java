package dev.hopmail.cli.agent;

import dev.hopmail.api.Payload;
import dev.hopmail.api.json.CanonicalJson;
import dev.hopmail.api.json.JsonText;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;

/** JSON as people write it, and stored bytes as JSON. */
final class PayloadJson {
    private PayloadJson() {}

    /** Checks one JSON value and gives its one spelling, so that a retry from a reformatted file is the same message. */
    static byte[] compact(byte[] text, String source) {
        try (JsonParser parser = JsonMapper.shared().createParser(text)) {
            if (parser.nextToken() == null) {
                throw new IllegalArgumentException(source + " is empty; a message without fields is {}");
            }
            byte[] value = CanonicalJson.read(parser);
            if (parser.nextToken() != null) {
                throw new StreamReadException(parser, "more follows the value");
            }
            return value;
        } catch (JacksonException e) {
            var at = e.getLocation();
            String place = at == null ? "" : ", line " + at.getLineNr() + ", column " + at.getColumnNr();
            // Jackson goes on to name a feature to enable, which a user cannot do.
            String cause = e.getOriginalMessage().replaceAll("(: enable `| \\(not recognized as one).*", "");
            throw new IllegalArgumentException(source + place + ": not valid JSON: " + cause, e);
        }
    }

    /** A payload with no kind is raw bytes, though they may spell JSON. */
    static JsonNode of(Payload payload) {
        return payload.kind().isEmpty() ? base64(payload.bytes()) : of(payload.bytes());
    }

    static JsonNode base64(byte[] raw) {
        return JsonNodeFactory.instance.objectNode().put("base64", raw);
    }

    /** The value that the bytes hold, or {@code {"base64": …}} if they are not JSON. */
    static JsonNode of(byte[] stored) {
        try {
            return JsonNodeFactory.instance.pojoNode(JsonText.of(stored));
        } catch (IllegalArgumentException notJson) {
            return base64(stored);
        }
    }
}
