package dev.hopmail.core.mail;

import dev.hopmail.api.json.JsonText;
import dev.hopmail.core.codec.Slice;
import java.util.Arrays;
import java.util.HexFormat;

/** State has no types, so a raw value that readers would take for JSON is stored with a mark behind it. */
public final class RawValues {
    public static final int LEVEL = 7;

    /** Random, so that no value of an earlier level ends so, and never UTF-8. */
    private static final byte[] MARK = HexFormat.of().parseHex("ff5c81d3a6274be09f12c7783de5b4fe");

    private static final String FIRST_OF_JSON = "{[\"-0123456789tfn \t\r\n";

    private RawValues() {}

    /** A value without a mark is judged again after each patch. A needless mark changes no reading. */
    private static final int MOST_PARSED_BYTES = 1_024;

    public static boolean needsMark(byte[] raw) {
        return isMarked(Slice.of(raw)) || (raw.length > 0 && FIRST_OF_JSON.indexOf(raw[0]) >= 0 && mayBeJson(raw));
    }

    /** False if that value has a mark, or if its two ends show that it will need none once it is patched. */
    public static boolean mayGainMark(byte[] stored, int offset, byte[] patch) {
        return stored.length > 0
                && !isMarked(Slice.of(stored))
                && (FIRST_OF_JSON.indexOf(patchedAt(0, stored, offset, patch)) >= 0
                        || patchedAt(stored.length - 1, stored, offset, patch) == MARK[MARK.length - 1]);
    }

    private static byte patchedAt(int at, byte[] stored, int offset, byte[] patch) {
        return at >= offset && at - offset < patch.length ? patch[at - offset] : stored[at];
    }

    private static boolean mayBeJson(byte[] raw) {
        // The parser refuses by throwing, which costs more than a whole turn. So it sees only what looks like text.
        boolean parsed = raw.length <= MOST_PARSED_BYTES;
        for (int at = 0, end = Math.min(raw.length, MOST_PARSED_BYTES); at < end; at++) {
            if (isControl(raw[at]) || (parsed && isNeverUtf8(raw[at]))) {
                return false;
            }
        }
        return !parsed || parses(raw);
    }

    private static boolean isControl(byte each) {
        return each >= 0 && each < ' ' && !Character.isWhitespace(each);
    }

    private static boolean isNeverUtf8(byte each) {
        return Byte.toUnsignedInt(each) >= 0xf5;
    }

    private static boolean parses(byte[] raw) {
        try {
            var _ = JsonText.of(raw);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    public static byte[] marked(byte[] raw) {
        byte[] stored = Arrays.copyOf(raw, raw.length + MARK.length);
        System.arraycopy(MARK, 0, stored, raw.length, MARK.length);
        return stored;
    }

    public static boolean isMarked(Slice stored) {
        int end = stored.from() + stored.length();
        return stored.length() >= MARK.length
                && Arrays.equals(stored.array(), end - MARK.length, end, MARK, 0, MARK.length);
    }

    /** Without its mark. */
    public static int length(Slice stored) {
        return stored.length() - (isMarked(stored) ? MARK.length : 0);
    }

    public static byte[] plain(byte[] stored) {
        return isMarked(Slice.of(stored)) ? Arrays.copyOf(stored, stored.length - MARK.length) : stored;
    }
}
