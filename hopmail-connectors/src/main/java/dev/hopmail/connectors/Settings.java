package dev.hopmail.connectors;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One connector's settings. Whatever nobody reads is a mistake, so that a misspelt setting cannot pass unnoticed. */
final class Settings {
    private final String connector;
    private final Map<String, String> unread;
    private final Set<String> known = new TreeSet<>();

    Settings(String connector, Map<String, String> values) {
        this.connector = connector;
        this.unread = new TreeMap<>(values);
    }

    /** Whether it is set, and has yet to be read. */
    boolean has(String key) {
        return unread.containsKey(key);
    }

    Optional<String> text(String key) {
        known.add(key);
        return Optional.ofNullable(unread.remove(key));
    }

    Optional<Endpoint> url(String key) {
        try {
            return text(key).map(Endpoint::parse);
        } catch (IllegalArgumentException e) {
            throw wrong(key, String.valueOf(e.getMessage()));
        }
    }

    Duration timeout() {
        return Duration.ofMillis(number("timeout_ms", 1, 600_000, 5_000));
    }

    /** False unless it is set. */
    boolean flag(String key) {
        return flag(key, false);
    }

    boolean flag(String key, boolean absent) {
        String text = text(key).orElse(String.valueOf(absent));
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw wrong(key, "must be true or false, not '" + text + "'");
        };
    }

    int number(String key, int least, int most, int absent) {
        String text = text(key).orElse(Integer.toString(absent));
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) < least || Integer.parseInt(text) > most) {
            throw wrong(key, "must be a whole number from " + least + " to " + most + ", not '" + text + "'");
        }
        return Integer.parseInt(text);
    }

    /** The addresses under {@code TABLE.NAME}, by name. */
    Map<String, Integer> addresses(String table) {
        Map<String, Integer> addresses = new TreeMap<>();
        Set<String> keys = new TreeSet<>(unread.keySet());
        keys.removeIf(key -> !key.startsWith(table + "."));
        keys.forEach(key -> addresses.put(key.substring(table.length() + 1), number(key, 0, 65_535, 0)));
        known.removeAll(keys);
        known.add(table + ".DEVICE");
        return addresses;
    }

    /** Each NAME that has settings of the form {@code TABLE.NAME.KEY}. */
    Set<String> tablesUnder(String table) {
        Set<String> names = new TreeSet<>();
        for (String key : unread.keySet()) {
            if (key.startsWith(table + ".") && key.lastIndexOf('.') == table.length()) {
                throw wrong(key, "must be a table of settings, in braces");
            } else if (key.startsWith(table + ".")) {
                names.add(key.substring(table.length() + 1, key.lastIndexOf('.')));
            }
        }
        return names;
    }

    Map<String, String> rest() {
        return Map.copyOf(unread);
    }

    void rejectUnread() {
        if (!unread.isEmpty()) {
            String key = unread.keySet().iterator().next();
            String table = key.substring(0, key.lastIndexOf('.') + 1);
            List<String> fellows = known.stream()
                    .filter(each -> each.startsWith(table) && !table.isEmpty())
                    .toList();
            List<String> general = known.stream()
                    .filter(each -> each.indexOf('.') == each.lastIndexOf('.'))
                    .toList();
            throw wrong(key, "is not one of its settings: " + String.join(", ", fellows.isEmpty() ? general : fellows));
        }
    }

    IllegalArgumentException wrong(String key, String problem) {
        return new SettingException(connector, key, problem);
    }
}
