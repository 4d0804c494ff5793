package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** Checks JSON without decoding it, which would change its numbers. */
final class JsonText {
    private JsonText() {}

    /** The text of exactly one value, or else {@link IllegalArgumentException}. */
    static String of(byte[] bytes) {
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
            try (JsonParser parser = JsonMapper.shared().createParser(text)) {
                if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
                    throw new IllegalArgumentException("it must be exactly one value");
                }
            }
            return text;
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("it is not UTF-8", e);
        } catch (JacksonException e) {
            throw new IllegalArgumentException(e.getOriginalMessage(), e);
        }
    }
}
