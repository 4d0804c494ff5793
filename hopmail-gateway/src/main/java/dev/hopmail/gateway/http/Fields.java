package dev.hopmail.gateway.http;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A JSON object in a request. Each accessor refuses a wrong value with its path and what was expected. */
public final class Fields {
    private final JsonNode object;
    private final String path;

    // An unknown field is refused, since a misspelt one that was ignored would change what the request does.
    private Fields(JsonNode object, String path, List<String> known) {
        String what = path.isEmpty() ? "the body" : path;
        if (!object.isObject()) {
            throw HttpProblem.invalid(what + " must be a JSON object with the fields " + String.join(", ", known));
        }
        for (String name : object.propertyNames()) {
            if (!known.contains(name)) {
                throw HttpProblem.invalid(
                        what + " has an unknown field \"" + name + "\"; its fields are " + String.join(", ", known));
            }
        }
        this.object = object;
        this.path = path.isEmpty() ? "" : path + ".";
    }

    public static Fields parse(byte[] body, List<String> known) {
        return parse(body, known, _ -> {});
    }

    /** Tells {@code charge} what the fields take in memory. */
    public static Fields parse(byte[] body, List<String> known, LongConsumer charge) {
        return new Fields(BodyReader.read(body, charge), "", known);
    }

    public boolean has(String name) {
        return object.hasNonNull(name);
    }

    /** Whether it has that field, if only as null. */
    public boolean names(String name) {
        return object.has(name);
    }

    /** The JSON of the field {@code value}, even if that is JSON's null; Java's null if the field is absent. */
    public byte @Nullable [] message() {
        return object.has(BodyReader.MESSAGE) ? object.get(BodyReader.MESSAGE).binaryValue() : null;
    }

    public String text(String name) {
        JsonNode value = object.path(name);
        require(value.isString(), name, "a string");
        return value.stringValue();
    }

    public @Nullable String optionalText(String name) {
        return has(name) ? text(name) : null;
    }

    public long integer(String name) {
        JsonNode value = object.path(name);
        require(value.isIntegralNumber() && value.canConvertToLong(), name, "a whole number");
        return value.longValue();
    }

    public boolean bool(String name) {
        JsonNode value = object.path(name);
        require(value.isBoolean(), name, "true or false");
        return value.booleanValue();
    }

    public List<String> texts(String name) {
        JsonNode value = object.path(name);
        require(value.isArray() && value.valueStream().allMatch(JsonNode::isString), name, "a list of strings");
        return value.valueStream().map(JsonNode::stringValue).toList();
    }

    public Fields object(String name, List<String> known) {
        return new Fields(object.path(name), path + name, known);
    }

    public List<Fields> objects(String name, List<String> known) {
        JsonNode value = object.path(name);
        require(value.isArray(), name, "a list");
        return IntStream.range(0, value.size())
                .mapToObj(i -> new Fields(value.get(i), path + name + "[" + i + "]", known))
                .toList();
    }

    public void require(boolean holds, String name, String expected) {
        if (!holds) {
            throw HttpProblem.invalid(
                    path + name + (object.has(name) ? "" : " is missing; it") + " must be " + expected);
        }
    }
}
