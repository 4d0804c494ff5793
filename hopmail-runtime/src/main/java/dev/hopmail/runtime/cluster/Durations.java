package dev.hopmail.runtime.cluster;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times as people write them in flags and files: {@code 500ms}, {@code 30s}, {@code 10m}, {@code 2h}, {@code 90d}. */
public final class Durations {
    private static final Pattern TIME = Pattern.compile("([0-9]{1,9}) *(us|ms|s|m|h|d)");

    private Durations() {}

    public static Duration parse(String text) {
        Matcher time = TIME.matcher(text.strip());
        if (!time.matches()) {
            throw new IllegalArgumentException("\"" + text + "\" is not a time such as 500ms, 30s, 10m, 2h or 90d");
        }
        long count = Long.parseLong(time.group(1));
        return switch (time.group(2)) {
            case "us" -> Duration.of(count, ChronoUnit.MICROS);
            case "ms" -> Duration.ofMillis(count);
            case "s" -> Duration.ofSeconds(count);
            case "m" -> Duration.ofMinutes(count);
            case "h" -> Duration.ofHours(count);
            default -> Duration.ofDays(count);
        };
    }
}
