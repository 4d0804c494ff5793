package dev.hopmail.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;

/** One JSON value, passed on without decoding it. A tree would change its numbers, and take tens of times its size. */
public final class JsonText extends JacksonSerializable.Base {
    private static final JsonMapper CHECKER = JsonMapper.builder(JsonFactory.builder()
                    .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .build();

    private final byte[] bytes;

    private JsonText(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Throws {@link IllegalArgumentException} unless the bytes are exactly one value, in UTF-8. */
    public static JsonText of(byte[] bytes) {
        JsonText text = new JsonText(EnumMarks.removed(bytes));
        try (JsonParser parser = CHECKER.createParser(text.reader())) {
            if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
                throw new IllegalArgumentException("it must be exactly one value");
            }
        } catch (JacksonException e) {
            throw new IllegalArgumentException(
                    e.getCause() instanceof CharacterCodingException ? "it is not UTF-8" : e.getOriginalMessage(), e);
        }
        return text;
    }

    private Reader reader() {
        return new InputStreamReader(new ByteArrayInputStream(bytes), UTF_8.newDecoder());
    }

    public byte[] bytes() {
        return bytes;
    }

    /** Writes it on one line. Line breaks can stand only outside its strings, and other than ASCII only inside them. */
    @Override
    public void serialize(JsonGenerator out, SerializationContext context) {
        int highest = out.getHighestNonEscapedChar() == 0 ? Character.MAX_VALUE : out.getHighestNonEscapedChar();
        out.writeRawValue("");
        char[] buffer = new char[Math.clamp(bytes.length, 2, 4096)];
        try (Reader in = reader()) {
            for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
                StringBuilder part = new StringBuilder(read);
                for (int i = 0; i < read; i++) {
                    if (buffer[i] > highest) {
                        part.append("\\u").append(HexFormat.of().withUpperCase().toHexDigits(buffer[i]));
                    } else if (buffer[i] >= ' ') {
                        part.append(buffer[i]);
                    }
                }
                char[] chars = part.toString().toCharArray();
                out.writeRaw(chars, 0, chars.length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void serializeWithType(JsonGenerator out, SerializationContext context, TypeSerializer types) {
        serialize(out, context);
    }
}
