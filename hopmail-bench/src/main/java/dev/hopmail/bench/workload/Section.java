package dev.hopmail.bench.workload;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlTable;

/** One TOML table, read key by key. Every complaint names the file, the line and the key. */
final class Section {
    private final String file;
    private final String title;
    private final int line;
    private final TomlTable table;
    private final Set<String> known = new LinkedHashSet<>();

    Section(String file, String title, int line, TomlTable table) {
        this.file = file;
        this.title = title;
        this.line = line;
        this.table = table;
    }

    @Nullable
    Object raw(String key) {
        known.add(key);
        return table.get(List.of(key));
    }

    boolean has(String key) {
        return raw(key) != null;
    }

    IllegalArgumentException bad(String key, String cause) {
        var position = table.inputPositionOf(List.of(key));
        return new IllegalArgumentException(
                file + " line " + (position == null ? line : position.line()) + ": " + title + key + ": " + cause);
    }

    void require(boolean holds, String key, String cause) {
        if (!holds) {
            throw bad(key, cause);
        }
    }

    /** Reads a string, and blames this key for the parser's complaint. */
    <T> T text(String key, String absent, Function<String, T> parser) {
        if (!(Objects.requireNonNullElse(raw(key), absent) instanceof String text)) {
            throw bad(key, "must be a string in quotes" + (absent.isEmpty() ? "" : ", such as \"" + absent + "\""));
        }
        return parsed(key, text, parser);
    }

    private <T> T parsed(String key, String text, Function<String, T> parser) {
        try {
            return parser.apply(text.strip());
        } catch (IllegalArgumentException e) {
            throw bad(key, String.valueOf(e.getMessage()));
        }
    }

    long time(String key, String absent) {
        return text(key, absent, Units::time);
    }

    /** A time above zero, or {@code absent}. */
    long span(String key, long absent) {
        long span = has(key) ? time(key, "5s") : absent;
        require(span > 0 || !has(key), key, "must be longer than zero");
        return span;
    }

    long integer(String key, long absent, long least, long most) {
        if (!(Objects.requireNonNullElse(raw(key), absent) instanceof Long value)) {
            throw bad(key, "must be a whole number, without quotes");
        }
        require(value >= least && value <= most, key, "must be from " + least + " to " + most + ", not " + value);
        return value;
    }

    Real number(String key, double absent, double least, double most) {
        if (!(Objects.requireNonNullElse(raw(key), absent) instanceof Number number)) {
            throw bad(key, "must be a number, without quotes");
        }
        double value = number.doubleValue();
        require(value >= least && value <= most, key, "must be from " + least + " to " + most + ", not " + number);
        return Real.of(value);
    }

    Real share(String key, double absent) {
        return number(key, absent, 0, 1);
    }

    boolean flag(String key) {
        Object value = Objects.requireNonNullElse(raw(key), false);
        require(value instanceof Boolean, key, "must be true or false");
        return value.equals(true);
    }

    Mix mix(String key, String absent, Function<String, Long> parser) {
        if (!(raw(key) instanceof TomlTable weights)) {
            return new Mix(List.of(new Mix.Part(text(key, absent, parser), Real.of(1))));
        }
        Map<Long, Double> byValue = new TreeMap<>();
        for (Map.Entry<String, Object> entry : weights.entrySet()) {
            long value = parsed(key, entry.getKey(), parser);
            double weight = entry.getValue() instanceof Number number ? number.doubleValue() : -1;
            require(
                    weight >= 0 && weight < 1e18,
                    key,
                    "the weight of " + entry.getKey() + " must be a number, 0 or more");
            if (weight > 0) {
                byValue.merge(value, weight, Double::sum);
            }
        }
        require(!byValue.isEmpty(), key, "needs a value with a weight above 0");
        double total =
                byValue.values().stream().mapToDouble(Double::doubleValue).sum();
        return new Mix(byValue.entrySet().stream()
                .map(part -> new Mix.Part(part.getKey(), Real.of(part.getValue() / total)))
                .toList());
    }

    /** The tables of a {@code [[key]]}, or one empty table if there are none and {@code atLeastOne}. */
    List<Section> sections(String key, boolean atLeastOne) {
        List<Section> sections = new ArrayList<>();
        String name = "[[" + key + "]] ";
        if (has(key)) {
            if (!(raw(key) instanceof TomlArray array)) {
                throw bad(key, "must be written as " + name + "with double brackets");
            }
            for (int i = 0; i < array.size(); i++) {
                if (!(array.get(i) instanceof TomlTable element)) {
                    throw bad(key, "must be written as " + name + "tables");
                }
                sections.add(new Section(
                        file,
                        name,
                        Objects.requireNonNull(array.inputPositionOf(i)).line(),
                        element));
            }
        }
        if (sections.isEmpty() && atLeastOne) {
            sections.add(new Section(file, "default " + name, line, Toml.parse("")));
        }
        return sections;
    }

    /** Refuses any key that was not asked for. */
    void finish() {
        for (String key : table.keySet()) {
            require(known.contains(key), key, "unknown key; the keys here are " + String.join(", ", known));
        }
    }
}
