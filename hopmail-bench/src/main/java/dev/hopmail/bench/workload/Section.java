package dev.hopmail.bench.workload;

import dev.hopmail.runtime.cluster.TomlTable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The values of one of a workload's tables. Every complaint names the file, the line and the key. */
final class Section {
    private final String title;
    private final TomlTable table;
    private final Set<String> known = new LinkedHashSet<>();

    Section(String title, TomlTable table) {
        this.title = title;
        this.table = table;
    }

    JsonNode raw(String key) {
        known.add(key);
        return table.values().path(key);
    }

    boolean has(String key) {
        return !raw(key).isMissingNode();
    }

    IllegalArgumentException bad(String key, String cause) {
        return table.problem(key, title + key + ": " + cause);
    }

    void require(boolean holds, String key, String cause) {
        if (!holds) {
            throw bad(key, cause);
        }
    }

    /** Reads a string, and blames this key for the parser's complaint. */
    <T> T text(String key, String absent, Function<String, T> parser) {
        if (has(key) && !raw(key).isString()) {
            throw bad(key, "must be a string in quotes" + (absent.isEmpty() ? "" : ", such as \"" + absent + "\""));
        }
        return parsed(key, has(key) ? raw(key).asString() : absent, parser);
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
        if (has(key) && !(raw(key).isIntegralNumber() && raw(key).canConvertToLong())) {
            throw bad(key, "must be a whole number, without quotes");
        }
        long value = has(key) ? raw(key).asLong() : absent;
        require(value >= least && value <= most, key, "must be from " + least + " to " + most + ", not " + value);
        return value;
    }

    Real number(String key, double absent, double least, double most) {
        if (has(key) && !raw(key).isNumber()) {
            throw bad(key, "must be a number, without quotes");
        }
        Number number = has(key) ? raw(key).numberValue() : Double.valueOf(absent);
        double value = number.doubleValue();
        require(value >= least && value <= most, key, "must be from " + least + " to " + most + ", not " + number);
        return Real.of(value);
    }

    Real share(String key, double absent) {
        return number(key, absent, 0, 1);
    }

    boolean flag(String key) {
        require(!has(key) || raw(key).isBoolean(), key, "must be true or false");
        return has(key) && raw(key).asBoolean();
    }

    Mix mix(String key, String absent, Function<String, Long> parser) {
        if (!raw(key).isObject()) {
            return new Mix(List.of(new Mix.Part(text(key, absent, parser), Real.of(1))));
        }
        Map<Long, Double> byValue = new TreeMap<>();
        for (Map.Entry<String, JsonNode> entry : raw(key).properties()) {
            long value = parsed(key, entry.getKey(), parser);
            double weight =
                    entry.getValue().isNumber() ? entry.getValue().numberValue().doubleValue() : -1;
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
        String name = "[[" + key + "]] ";
        require(!has(key) || raw(key).isArray(), key, "must be written as " + name + "with double brackets");
        List<Section> sections =
                table.tables(key).stream().map(each -> new Section(name, each)).toList();
        return sections.isEmpty() && atLeastOne ? List.of(new Section("default " + name, table.empty())) : sections;
    }

    /** Refuses any key that was not asked for. */
    void finish() {
        for (String key : table.values().propertyNames()) {
            require(known.contains(key), key, "unknown key; the keys here are " + String.join(", ", known));
        }
    }
}
