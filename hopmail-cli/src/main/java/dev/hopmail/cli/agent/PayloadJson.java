package dev.hopmail.cli.agent;

import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** JSON as people write it, and stored bytes as JSON. */
final class PayloadJson {
    // Decimals are kept as written, so that the agent gets the very number that was typed.
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private PayloadJson() {}

    /** Checks one JSON value and gives it without spacing, so that a retry from a reformatted file is the same message. */
    static byte[] compact(byte[] text, String source) {
        try {
            JsonNode value = MAPPER.readTree(text);
            if (value.isMissingNode()) {
                throw new IllegalArgumentException(source + " is empty; a message without fields is {}");
            }
            return MAPPER.writeValueAsBytes(value);
        } catch (JacksonException e) {
            var at = e.getLocation();
            String place = at == null ? "" : ", line " + at.getLineNr() + ", column " + at.getColumnNr();
            // Jackson goes on to name a feature to enable, which a user cannot do.
            String cause = e.getOriginalMessage().replaceAll("(: enable `| \\(not recognized as one).*", "");
            throw new IllegalArgumentException(source + place + ": not valid JSON: " + cause, e);
        }
    }

    /** The value that the bytes hold, or {@code {"base64": …}} if they are not JSON. */
    static JsonNode of(byte[] stored) {
        try {
            JsonNode value = MAPPER.readTree(stored);
            return value.isMissingNode() ? raw(stored) : value;
        } catch (JacksonException e) {
            return raw(stored);
        }
    }

    private static JsonNode raw(byte[] bytes) {
        return MAPPER.createObjectNode().put("base64", bytes);
    }
}
