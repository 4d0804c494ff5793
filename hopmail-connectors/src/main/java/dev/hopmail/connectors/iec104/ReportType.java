package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import dev.hopmail.api.PointValue.Flaw;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The kinds of value that a station reports, each with a type's code for reports without and with a time. */
enum ReportType {
    SINGLE(1, 30, 1),
    DOUBLE(3, 31, 1),
    STEP(5, 32, 2),
    BITS(7, 33, 5),
    NORMALIZED(9, 34, 3),
    SCALED(11, 35, 3),
    FLOAT(13, 36, 5),
    COUNTER(15, 37, 5);

    static final double FULL_SCALE = 32_768;
    // From the highest bit of the last byte down.
    private static final List<Flaw> QUALITY = List.of(Flaw.INVALID, Flaw.NOT_TOPICAL, Flaw.SUBSTITUTED, Flaw.BLOCKED);

    final int code;
    final int timedCode;
    /** Of an element, without its time. */
    final int bytes;

    ReportType(int code, int timedCode, int bytes) {
        this.code = code;
        this.timedCode = timedCode;
        this.bytes = bytes;
    }

    static @Nullable ReportType of(int type) {
        return Arrays.stream(values())
                .filter(each -> each.code == type || each.timedCode == type)
                .findAny()
                .orElse(null);
    }

    PointValue read(String point, Asdu asdu, byte[] element, ZoneId zone) {
        ByteBuffer in = ByteBuffer.wrap(element).order(ByteOrder.LITTLE_ENDIAN);
        double value = switch (this) {
            case SINGLE -> in.get() & 1;
            case DOUBLE -> (in.get() & 3) == 2 ? 1 : 0;
            case STEP -> (byte) (in.get() << 1) >> 1;
            case BITS -> Integer.toUnsignedLong(in.getInt());
            case NORMALIZED -> in.getShort() / FULL_SCALE;
            case SCALED -> in.getShort();
            // So that 0.1 stays 0.1.
            case FLOAT -> Double.parseDouble(Float.toString(in.getFloat()));
            case COUNTER -> in.getInt();
        };
        Set<Flaw> flaws = flawsOf(element);
        if (!Double.isFinite(value)) {
            flaws.add(Flaw.INVALID);
        }
        if (asdu.test()) {
            flaws.add(Flaw.TEST);
        }
        return new PointValue(
                point,
                Double.isFinite(value) ? value : 0,
                List.copyOf(flaws),
                asdu.type() == timedCode ? TimeTag.atEndOf(element, zone) : null,
                asdu.cause() >= Asdu.INTERROGATED);
    }

    private Set<Flaw> flawsOf(byte[] element) {
        Set<Flaw> flaws = new TreeSet<>();
        int quality = element[bytes - 1];
        // A counter's other bits are its sequence number and its adjustment.
        for (int bit = 0; bit < (this == COUNTER ? 1 : QUALITY.size()); bit++) {
            if ((quality & (0x80 >> bit)) != 0) {
                flaws.add(QUALITY.get(bit));
            }
        }
        if (bytes > 1 && (quality & (this == COUNTER ? 0x20 : 1)) != 0) {
            flaws.add(Flaw.OVERFLOW);
        }
        if ((this == DOUBLE && (quality & 3) == 0) || (this == STEP && element[0] < 0)) {
            flaws.add(Flaw.INTERMEDIATE);
        } else if (this == DOUBLE && (quality & 3) == 3) {
            flaws.add(Flaw.INDETERMINATE);
        }
        return flaws;
    }
}
