package dev.hopmail.connectors.iec104;

import dev.hopmail.api.Payload;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The commands that a point can take, each with a type's code for commands without and with a time. */
public enum CommandType {
    SINGLE(45, 58, 1),
    DOUBLE(46, 59, 1),
    NORMALIZED(48, 61, 3),
    SCALED(49, 62, 3),
    FLOAT(50, 63, 5);

    private static final int SELECT = 0x80;

    final int code;
    final int timedCode;
    /** Of an element, without its time. The last has the select bit. */
    final int bytes;

    CommandType(int code, int timedCode, int bytes) {
        this.code = code;
        this.timedCode = timedCode;
        this.bytes = bytes;
    }

    static @Nullable CommandType of(int type) {
        return Arrays.stream(values())
                .filter(each -> each.code == type || each.timedCode == type)
                .findAny()
                .orElse(null);
    }

    /** Whether it operates a switch, and is no set-point. */
    public boolean switches() {
        return bytes == 1;
    }

    /** An agent's command as a number. Throws {@link IllegalArgumentException} for one that this type cannot carry. */
    double valueOf(Payload command) {
        String wanted = switch (this) {
            case SINGLE, DOUBLE -> "true or false";
            case NORMALIZED -> "a number from -1 to just under 1";
            case SCALED -> "a whole number from -32768 to 32767";
            case FLOAT -> "a number that fits a float";
        };
        String json = command.kind().isEmpty() ? "" : new String(command.bytes(), StandardCharsets.UTF_8).strip();
        if (!json.matches(switches() ? "true|false" : "-?[0-9]{1,50}(\\.[0-9]{1,50})?([eE][-+]?[0-9]{1,3})?")) {
            throw new IllegalArgumentException("it takes " + wanted);
        }
        double value = switches() ? (json.equals("true") ? 1 : 0) : Double.parseDouble(json);
        boolean fits = switch (this) {
            case SINGLE, DOUBLE -> true;
            case NORMALIZED -> value >= -1 && value < 1;
            case SCALED -> value == (short) value;
            case FLOAT -> Float.isFinite((float) value);
        };
        if (!fits) {
            throw new IllegalArgumentException("it takes " + wanted + ", not " + json);
        }
        return value;
    }

    /** {@code pulse} is a switch's qualifier. */
    byte[] element(double value, int pulse, boolean select) {
        ByteBuffer out = ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int last = select ? SELECT : 0;
        switch (this) {
            case SINGLE -> last |= (pulse << 2) | (int) value;
            case DOUBLE -> last |= (pulse << 2) | (1 + (int) value);
            case NORMALIZED ->
                out.putShort((short) Math.min(Short.MAX_VALUE, Math.round(value * ReportType.FULL_SCALE)));
            case SCALED -> out.putShort((short) value);
            case FLOAT -> out.putFloat((float) value);
        }
        return out.put((byte) last).array();
    }

    double valueIn(byte[] element) {
        ByteBuffer in = ByteBuffer.wrap(element).order(ByteOrder.LITTLE_ENDIAN);
        return switch (this) {
            case SINGLE -> in.get() & 1;
            case DOUBLE -> (in.get() & 3) - 1;
            case NORMALIZED -> in.getShort() / ReportType.FULL_SCALE;
            case SCALED -> in.getShort();
            case FLOAT -> in.getFloat();
        };
    }

    boolean selects(byte[] element) {
        return (element[bytes - 1] & SELECT) != 0;
    }
}
