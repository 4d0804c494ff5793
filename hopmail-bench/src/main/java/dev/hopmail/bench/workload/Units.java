package dev.hopmail.bench.workload;

import dev.hopmail.runtime.cluster.Durations;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads and writes times, sizes and words. Bad text throws {@link IllegalArgumentException}. */
public final class Units {
    private static final Pattern QUANTITY = Pattern.compile("(-?\\d{1,15}) *([A-Za-z]+)");
    private static final Map<String, Long> SIZES = Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30);
    private static final long LARGEST = 1L << 50;

    private Units() {}

    /** In microseconds. */
    static long signedTime(String text) {
        String bare = text.strip();
        boolean negative = bare.startsWith("-");
        long micros = TimeUnit.MICROSECONDS.convert(Durations.parse(negative ? bare.substring(1) : bare));
        return (negative ? -1 : 1) * scaled(text, micros, 1);
    }

    static long time(String text) {
        return notNegative(text, signedTime(text));
    }

    static long size(String text) {
        Matcher match = QUANTITY.matcher(text.strip());
        Long unit = match.matches() ? SIZES.get(match.group(2)) : null;
        if (unit == null) {
            throw new IllegalArgumentException(
                    "\"" + text + "\" is not a size: an integer and B, KiB, MiB or GiB, such as \"4KiB\"");
        }
        return notNegative(text, scaled(text, Long.parseLong(match.group(1)), unit));
    }

    private static long scaled(String text, long number, long unit) {
        if (Math.abs(number) > LARGEST / unit) {
            throw new IllegalArgumentException("\"" + text + "\" is too large");
        }
        return number * unit;
    }

    private static long notNegative(String text, long value) {
        if (value < 0) {
            throw new IllegalArgumentException("\"" + text + "\" must not be negative");
        }
        return value;
    }

    /** A constant as files and reports write it. */
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static <E extends Enum<E>> E choice(Class<E> type, String text) {
        List<E> all = List.of(type.getEnumConstants());
        return all.stream()
                .filter(constant -> word(constant).equals(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("\"" + text + "\" is not one of "
                        + all.stream().map(Units::word).collect(Collectors.joining(", "))));
    }
}
