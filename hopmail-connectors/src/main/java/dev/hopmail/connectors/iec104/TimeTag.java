package dev.hopmail.connectors.iec104;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * The standard's CP56Time2a, a local time in this century.
 *
 * <pre>
 * milliseconds:2  invalid bit and minute:1  summer bit and hour:1  weekday and day:1  month:1  year:1
 * </pre>
 */
final class TimeTag {
    static final int BYTES = 7;

    private TimeTag() {}

    /** That element, followed by that time. */
    static byte[] append(byte[] element, Instant time, ZoneId zone) {
        ZonedDateTime local = time.atZone(zone);
        return ByteBuffer.allocate(element.length + BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(element)
                .putShort((short) (local.getSecond() * 1_000 + local.getNano() / 1_000_000))
                .put((byte) local.getMinute())
                .put((byte) (local.getHour() | (zone.getRules().isDaylightSavings(time) ? 0x80 : 0)))
                .put((byte) (local.getDayOfMonth() | (local.getDayOfWeek().getValue() << 5)))
                .put((byte) local.getMonthValue())
                .put((byte) (local.getYear() % 100))
                .array();
    }

    /** The time at an element's end, or null if it is marked invalid or is no date. */
    static @Nullable Instant atEndOf(byte[] element, ZoneId zone) {
        ByteBuffer tag =
                ByteBuffer.wrap(element, element.length - BYTES, BYTES).slice().order(ByteOrder.LITTLE_ENDIAN);
        int millis = Short.toUnsignedInt(tag.getShort(0));
        int year = tag.get(6) & 0x7F;
        if (tag.get(2) < 0 || year > 99) {
            return null;
        }
        try {
            ZonedDateTime local = ZonedDateTime.of(
                    2000 + year,
                    tag.get(5) & 0x0F,
                    tag.get(4) & 0x1F,
                    tag.get(3) & 0x1F,
                    tag.get(2) & 0x3F,
                    millis / 1_000,
                    millis % 1_000 * 1_000_000,
                    zone);
            // The summer bit tells apart the hour that comes twice.
            return (tag.get(3) < 0 ? local.withEarlierOffsetAtOverlap() : local.withLaterOffsetAtOverlap()).toInstant();
        } catch (DateTimeException _) {
            return null;
        }
    }
}
