package dev.hopmail.bridges;

import dev.hopmail.client.IsoTime;
import java.time.Duration;
import java.time.Instant;

/** Reads the position and the time that a message gives itself, or throws {@link IllegalArgumentException}. */
final class Stamps {
    private static final int DIGITS_OF_SECONDS = 10;
    private static final int DIGITS_OF_MILLIS = 13;

    private Stamps() {}

    static boolean isNumber(String text) {
        return !text.isEmpty() && text.chars().allMatch(Character::isDigit);
    }

    static long position(String text) {
        try {
            if (text.matches("-?[\\d.]+") && !isNumber(text)) {
                throw new IllegalArgumentException("a position must be a whole number from 0 up, not " + text);
            }
            return isNumber(text)
                    ? Long.parseLong(text)
                    : Duration.between(Instant.EPOCH, IsoTime.parse(text)).toNanos();
        } catch (NumberFormatException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "a position must be below 2^63, or a time from 1970 to 2261, not " + text, e);
        }
    }

    /** In another unit it would give each message a false age. */
    static Instant time(String text) {
        if (!isNumber(text)) {
            return IsoTime.parse(text);
        }
        if (text.length() == DIGITS_OF_SECONDS || text.length() > DIGITS_OF_MILLIS) {
            throw new IllegalArgumentException("the time " + text + " is not in milliseconds since 1970");
        }
        return Instant.ofEpochMilli(Long.parseLong(text));
    }
}
