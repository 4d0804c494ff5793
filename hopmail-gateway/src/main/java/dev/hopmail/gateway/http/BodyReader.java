package dev.hopmail.gateway.http;

import dev.hopmail.api.json.CanonicalJson;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Parses a request's JSON in bounded memory, whatever its shape. A message's value stays text, and all else is charged. */
final class BodyReader {
    static final String MESSAGE = "value";

    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final int NODE_BYTES = 200;
    private static final int MOST_NODES = 220_000;
    private static final int SMALL_BYTES = 32 << 10;
    // The parser's own buffers take several times a body's size for a moment, so large bodies take turns.
    private static final Lock LARGE = new ReentrantLock(true);

    private final JsonParser parser;
    private final LongConsumer charge;
    private final long textBytes;
    private int nodes;

    private BodyReader(JsonParser parser, int bodyBytes, LongConsumer charge) {
        this.parser = parser;
        this.charge = charge;
        // The body, what is read from it, and the copy that goes to the cluster.
        this.textBytes = 3L * bodyBytes;
    }

    static JsonNode read(byte[] body, LongConsumer charge) {
        if (body.length <= SMALL_BYTES) {
            return parse(body, charge);
        }
        LARGE.lock();
        try {
            return parse(body, charge);
        } finally {
            LARGE.unlock();
        }
    }

    private static JsonNode parse(byte[] body, LongConsumer charge) {
        // A shared factory would keep the keys of every body that it has read.
        try (JsonParser parser = new JsonFactory().createParser(ObjectReadContext.empty(), body)) {
            JsonNode root = parser.nextToken() == null
                    ? NODES.missingNode()
                    : new BodyReader(parser, body.length, charge).node();
            if (parser.nextToken() != null) {
                throw new StreamReadException(parser, "more follows the value");
            }
            return root;
        } catch (JacksonException e) {
            TokenStreamLocation at = e.getLocation();
            String where = at == null || at.getLineNr() < 1
                    ? ""
                    : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
            throw HttpProblem.invalid("the body is not valid JSON" + where + ": " + cause(e));
        } catch (CanonicalJson.TooLargeException e) {
            throw HttpProblem.ofStatus(413, String.valueOf(e.getMessage()));
        }
    }

    /** The parser's message, without its advice for Java programmers. */
    private static String cause(JacksonException e) {
        return String.valueOf(e.getOriginalMessage())
                .replaceAll("(?s)(: enable `| \\(not recognized as| \\(start marker| \\(for \\w+ starting).*", "");
    }

    private JsonNode node() {
        if (++nodes > MOST_NODES) {
            throw HttpProblem.ofStatus(413, "the body has over " + MOST_NODES + " fields and items outside messages");
        }
        charge.accept(textBytes + (long) nodes * NODE_BYTES);
        return switch (parser.currentToken()) {
            case START_OBJECT -> object();
            case START_ARRAY -> array();
            case VALUE_STRING -> NODES.stringNode(parser.getString());
            case VALUE_NUMBER_INT -> NODES.numberNode(parser.getBigIntegerValue());
            case VALUE_NUMBER_FLOAT -> NODES.numberNode(parser.getDoubleValue());
            case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
            default -> NODES.nullNode();
        };
    }

    private JsonNode object() {
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            if (object.has(name)) {
                throw new StreamReadException(parser, "Duplicate key \"" + name + "\"");
            }
            parser.nextToken();
            object.set(name, name.equals(MESSAGE) ? NODES.binaryNode(CanonicalJson.read(parser)) : node());
        }
        return object;
    }

    private JsonNode array() {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            array.add(node());
        }
        return array;
    }
}
