package dev.hopmail.runtime.cluster;

import dev.hopmail.runtime.files.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** One table of a TOML file, read key by key. Each complaint is an {@link IllegalArgumentException} with a line. */
public final class TomlTable {
    private final Path file;
    /** What a complaint says before its line's number. */
    private final String place;

    private final List<String> lines;
    private final JsonNode node;
    /** Where its keys begin, counting from 0. */
    private final int start;

    private TomlTable(Path file, String place, List<String> lines, JsonNode node, int start) {
        this.place = place;
        this.file = file;
        this.lines = lines;
        this.node = node;
        this.start = start;
    }

    static TomlTable read(Path file) throws IOException {
        return parse(file, TextFiles.read(file));
    }

    /** Parses text, naming it after {@code file} in complaints. */
    static TomlTable parse(Path file, String saved) {
        return parse(file, file + ":", saved);
    }

    /** Its complaints begin with {@code place} and the line's number. */
    public static TomlTable parse(Path file, String place, String saved) {
        String text = saved.replaceFirst("^\uFEFF", "");
        try {
            return new TomlTable(
                    file, place, text.lines().toList(), TomlMapper.shared().readTree(text), 0);
        } catch (JacksonException e) {
            int number = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
            throw new IllegalArgumentException(place + TomlSyntax.explain(text, number, e.getOriginalMessage()), e);
        }
    }

    /** Refuses any other key, and returns this table. */
    TomlTable only(String... known) {
        for (String key : node.propertyNames()) {
            if (!Arrays.asList(known).contains(key)) {
                throw problem(
                        key,
                        "unknown key " + key + "; the keys here are " + String.join(", ", known)
                                + (start == 0
                                        ? ""
                                        : ". A setting of the whole cluster goes above the first [heading]"));
            }
        }
        return this;
    }

    /** Its keys and their values, unchecked. */
    public JsonNode values() {
        return node;
    }

    /** A table with no keys, whose complaints point here. */
    public TomlTable empty() {
        return new TomlTable(file, place, List.of(), TomlMapper.shared().createObjectNode(), start);
    }

    boolean has(String key) {
        return node.has(key);
    }

    /** A string, without spaces around it, passed through a check or a parser. */
    <T> T text(String key, Function<String, T> parse) {
        JsonNode value = required(key);
        if (!value.isString()) {
            throw problem(key, key + " must be text in quotes");
        }
        return at(key, () -> parse.apply(value.asString().strip()));
    }

    List<String> texts(String key, UnaryOperator<String> check) {
        JsonNode value = required(key);
        if (!value.isArray() || !value.valueStream().allMatch(JsonNode::isString)) {
            throw problem(key, key + " must be a list of text, like [\"a\", \"b\"]");
        }
        return at(
                key,
                () -> value.valueStream()
                        .map(item -> check.apply(item.asString().strip()))
                        .toList());
    }

    /** False if it is absent. */
    boolean flag(String key) {
        if (has(key) && !node.get(key).isBoolean()) {
            throw problem(key, key + " must be true or false, without quotes");
        }
        return node.path(key).booleanValue(false);
    }

    int number(String key, int most) {
        JsonNode value = required(key);
        if (value.isString()) {
            throw problem(key, key + " must be a whole number, without quotes");
        }
        if (!value.isIntegralNumber() || !value.canConvertToInt() || value.asInt() < 0 || value.asInt() > most) {
            throw problem(key, key + " must be a whole number from 0 to " + most);
        }
        return value.asInt();
    }

    int number(String key, int most, int fallback) {
        return has(key) ? number(key, most) : fallback;
    }

    /** The tables headed {@code [[key]]}. */
    public List<TomlTable> tables(String key) {
        JsonNode value = node.path(key);
        if (has(key) && !(value.isArray() && value.valueStream().allMatch(JsonNode::isObject))) {
            throw problem(key, "each " + key + " must be a table headed [[" + key + "]]");
        }
        Pattern heading = Pattern.compile("\\s*\\[\\[\\s*" + key + "\\s*]].*");
        int[] headings = IntStream.range(0, lines.size())
                .filter(i -> heading.matcher(lines.get(i)).matches())
                .toArray();
        return IntStream.range(0, value.size())
                .mapToObj(i -> new TomlTable(
                        file, place, lines, value.get(i), i < headings.length ? headings[i] : lineOf(key)))
                .toList();
    }

    /** The tables headed {@code [key.NAME]}, flattened to {@code NAME.setting} and its value. */
    Map<String, String> settings(String key) {
        String shape = key + " must be tables headed [" + key + ".NAME], of single values";
        if (has(key)
                && !(node.path(key).isObject() && node.path(key).valueStream().allMatch(JsonNode::isObject))) {
            throw problem(key, shape);
        }
        Map<String, String> settings = new LinkedHashMap<>();
        node.path(key).forEachEntry(settingsOf(settings, key, shape));
        return settings;
    }

    private BiConsumer<String, JsonNode> settingsOf(Map<String, String> settings, String key, String shape) {
        return (name, table) -> {
            if (table.isEmpty()) {
                throw problem(key, "[" + key + "." + name + "] has no settings; give it some, or delete it");
            }
            table.forEachEntry((setting, value) -> {
                String path = name + "." + setting;
                if (value.isObject()) {
                    settingsOf(settings, key, shape).accept(path, value);
                } else if (!value.isValueNode()) {
                    throw problem(setting, path + " must be a single value, not a list");
                } else if (settings.put(path, value.asString().strip()) != null) {
                    throw problem(setting, path + " is set twice");
                }
            });
        };
    }

    /** Runs a check, and gives its complaint this file's name. */
    <T> T whole(Supplier<T> check) {
        try {
            return check.get();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    private <T> T at(String key, Supplier<T> check) {
        try {
            return check.get();
        } catch (IllegalArgumentException e) {
            throw problem(key, String.valueOf(e.getMessage()));
        }
    }

    private JsonNode required(String key) {
        if (!has(key)) {
            throw new IllegalArgumentException(place + (start + 1) + ": this table needs a value for " + key);
        }
        return node.get(key);
    }

    public IllegalArgumentException problem(String key, String what) {
        return new IllegalArgumentException(place + (lineOf(key) + 1) + ": " + what);
    }

    /** Jackson's tree keeps no positions, so this looks for the key's first mention from the table's start. */
    private int lineOf(String key) {
        Pattern mention = Pattern.compile("(^[\\s\\[]*|[{,]\\s*)[\"']?" + Pattern.quote(key) + "[\"']?\\s*[=.\\]]");
        return IntStream.range(start, lines.size())
                .filter(i -> mention.matcher(lines.get(i)).find())
                .findFirst()
                .orElse(start);
    }
}
