package dev.hopmail.cli.agent;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Pattern;

/** How values are spelt for people. */
public final class Words {
    private static final Pattern PLAIN = Pattern.compile("[\\w./:=+,@-]+");

    private Words() {}

    static String of(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    public static String time(long micros) {
        return Instant.ofEpochMilli(micros / 1_000)
                .truncatedTo(ChronoUnit.SECONDS)
                .toString();
    }

    /** Quotes a word of a suggested command, so that pasting it into a shell runs nothing else. */
    public static String quoted(String word) {
        return PLAIN.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    static String firstLine(String text) {
        return text.lines().findFirst().orElse("");
    }

    static String shortened(String text, int most) {
        return text.codePointCount(0, text.length()) <= most
                ? text
                : text.substring(0, text.offsetByCodePoints(0, most - 3)) + "...";
    }
}
