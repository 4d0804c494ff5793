package dev.hopmail.client;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a time as every flag, route and bridge does: an ISO 8601 calendar date and time of day, with an offset. */
public final class IsoTime {
    private static final Pattern FORM = Pattern.compile(
            "(?<year>\\d{4}|[+-]\\d{4,9}(?=-))(?<dash>-?)(?<month>\\d\\d)\\k<dash>(?<day>\\d\\d)[T ]"
                    + "(?<hour>\\d\\d)(?<colon>:?)(?<minute>\\d\\d)"
                    + "(?:\\k<colon>(?<second>\\d\\d)(?:[.,](?<fraction>\\d{0,9}))?)?"
                    + "(?:Z|(?<hours>[+-]\\d\\d)(?::?(?<minutes>\\d\\d)(?<seconds>:\\d\\d)?)?)"
                    + "(?:\\[[\\w/+:~.-]{1,64}])?",
            Pattern.CASE_INSENSITIVE);

    private IsoTime() {}

    /**
     * Takes {@code 2027-01-08T18:30:00Z} and {@code 20270108T183000Z}, with or without seconds and their fraction. The offset
     * may also look like {@code +01:00}, {@code +0100} or {@code +01}. A space may stand for the T. A zone in brackets, as
     * {@link ZonedDateTime} writes it, may follow the offset, and the offset then decides.
     *
     * @throws IllegalArgumentException for anything else, such as a time without an offset, whose zone would be a guess
     */
    public static Instant parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    text
                            + " is not an ISO 8601 time with an offset, such as 2027-01-08T18:30:00Z or 2027-01-08T19:30+01:00");
        }
        String full = "%s-%s-%sT%s:%s:%s.%s%s:%s%s"
                .formatted(
                        parts.group("year"),
                        parts.group("month"),
                        parts.group("day"),
                        parts.group("hour"),
                        parts.group("minute"),
                        part(parts, "second", "00"),
                        part(parts, "fraction", "0"),
                        part(parts, "hours", "+00"),
                        part(parts, "minutes", "00"),
                        part(parts, "seconds", ""));
        try {
            return DateTimeFormatter.ISO_INSTANT.parse(full, Instant::from);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(text + " names a date, time or offset that does not exist", e);
        }
    }

    private static String part(Matcher parts, String name, String absent) {
        String part = parts.group(name);
        return part == null || part.isEmpty() ? absent : part;
    }
}
