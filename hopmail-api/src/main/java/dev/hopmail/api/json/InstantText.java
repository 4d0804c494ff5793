package dev.hopmail.api.json;

import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import org.jspecify.annotations.Nullable;

/** The text of {@link Instant#toString} for the years 0 to 9999, without the cost of the JDK's general formatter. */
final class InstantText {
    /** A zero stands for any digit. The fraction may be shorter, or missing. */
    private static final String FORM = "0000-00-00T00:00:00.000000000Z";

    private static final int POINT = FORM.indexOf('.');
    private static final int FRACTION_DIGITS = 9;
    private static final int DAY_SECONDS = 86_400;
    private static final long FIRST_SECOND = LocalDate.of(0, 1, 1).toEpochDay() * DAY_SECONDS;
    private static final long END_SECOND = LocalDate.of(10_000, 1, 1).toEpochDay() * DAY_SECONDS;

    private InstantText() {}

    /** Gives null for any other year. */
    static @Nullable String of(Instant instant) {
        long seconds = instant.getEpochSecond();
        if (seconds < FIRST_SECOND || seconds >= END_SECOND) {
            return null;
        }
        LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(seconds, DAY_SECONDS));
        int time = Math.floorMod(seconds, DAY_SECONDS);
        int nanos = instant.getNano();
        char[] text = FORM.toCharArray();
        put(text, 4, date.getYear());
        put(text, 7, date.getMonthValue());
        put(text, 10, date.getDayOfMonth());
        put(text, 13, time / 3_600);
        put(text, 16, time / 60 % 60);
        put(text, POINT, time % 60);
        put(text, POINT + 1 + FRACTION_DIGITS, nanos);
        int end = POINT + (nanos == 0 ? 0 : nanos % 1_000_000 == 0 ? 4 : nanos % 1_000 == 0 ? 7 : 10);
        text[end] = 'Z';
        return new String(text, 0, end + 1);
    }

    private static void put(char[] text, int end, int number) {
        for (int at = end - 1, left = number; left > 0; at--, left /= 10) {
            text[at] = (char) ('0' + left % 10);
        }
    }

    /** Gives null for any other form, such as an offset or a leap second, and for what is no time at all. */
    static @Nullable Instant parse(String text) {
        int end = text.length() - 1;
        if (end < POINT || end == POINT + 1 || end >= FORM.length() || text.charAt(end) != 'Z') {
            return null;
        }
        for (int at = 0; at < end; at++) {
            char found = text.charAt(at);
            if (FORM.charAt(at) == '0' ? found < '0' || found > '9' : found != FORM.charAt(at)) {
                return null;
            }
        }
        int year = number(text, 0, 4);
        int month = number(text, 5, 7);
        int day = number(text, 8, 10);
        int hour = number(text, 11, 13);
        int minute = number(text, 14, 16);
        int second = number(text, 17, POINT);
        boolean isDate =
                month >= 1 && month <= 12 && day >= 1 && day <= Month.of(month).length(Year.isLeap(year));
        if (!isDate || hour > 23 || minute > 59 || second > 59) {
            return null;
        }
        int nanos = 0;
        for (int at = POINT + 1; at <= POINT + FRACTION_DIGITS; at++) {
            nanos = 10 * nanos + (at < end ? text.charAt(at) - '0' : 0);
        }
        long midnight = LocalDate.of(year, month, day).toEpochDay() * DAY_SECONDS;
        return Instant.ofEpochSecond(midnight + 3_600L * hour + 60L * minute + second, nanos);
    }

    private static int number(String text, int from, int end) {
        int number = 0;
        for (int at = from; at < end; at++) {
            number = 10 * number + text.charAt(at) - '0';
        }
        return number;
    }
}
