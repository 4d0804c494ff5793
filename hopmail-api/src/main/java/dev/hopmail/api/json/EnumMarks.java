package dev.hopmail.api.json;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Says which constant each enum's label in a value stands for, since a deploy or a locale may change labels. A mark has a
 * hash of the enum, and one of the label and the constant's name. The marks follow the JSON as spacing, with a tab for each
 * set bit, so that other readers, and earlier releases, see only the labels.
 */
public final class EnumMarks {
    // Each mark begins with these bits, which tell it from padding.
    private static final long PREFIX = 0b1011_0010;
    private static final int HASH_BITS = Long.SIZE - Byte.SIZE;
    private static final long CONSTANT_MASK = (1L << 36) - 1;
    private static final long ENUM_MASK = ((1L << HASH_BITS) - 1) & ~CONSTANT_MASK;

    private final Set<Long> marks = new TreeSet<>();

    EnumMarks() {}

    static long of(Enum<?> constant, String label) {
        return (PREFIX << HASH_BITS)
                | (hash(constant.getDeclaringClass().getName()) & ENUM_MASK)
                | (hash(constant.name() + "=" + label) & CONSTANT_MASK);
    }

    private static long hash(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    static EnumMarks in(byte[] json) {
        EnumMarks found = new EnumMarks();
        for (int at = start(json); at < json.length; at += Long.SIZE) {
            found.add(bitsAt(json, at));
        }
        return found;
    }

    public static byte[] removed(byte[] json) {
        int start = start(json);
        return start == json.length ? json : Arrays.copyOf(json, start);
    }

    void add(long mark) {
        marks.add(mark);
    }

    boolean isEmpty() {
        return marks.isEmpty();
    }

    boolean contains(long mark) {
        return marks.contains(mark);
    }

    /** Whether any enum's constant of that name had that label. */
    boolean containsOfAnyEnum(long mark) {
        return marks.stream().anyMatch(each -> ((each ^ mark) & CONSTANT_MASK) == 0);
    }

    byte[] after(byte[] json) {
        byte[] marked = Arrays.copyOf(json, json.length + marks.size() * Long.SIZE);
        int at = json.length;
        for (long mark : marks) {
            for (int bit = 0; bit < Long.SIZE; bit++) {
                marked[at++] = (byte) ((mark << bit) < 0 ? '\t' : ' ');
            }
        }
        return marked;
    }

    private static int start(byte[] json) {
        int start = json.length;
        while (start > Long.SIZE && (bitsAt(json, start - Long.SIZE) >>> HASH_BITS) == PREFIX) {
            start -= Long.SIZE;
        }
        return start;
    }

    /** Gives 0 for anything but spacing. */
    private static long bitsAt(byte[] json, int from) {
        long bits = 0;
        for (int at = from; at < from + Long.SIZE; at++) {
            if (json[at] != '\t' && json[at] != ' ') {
                return 0;
            }
            bits = (bits << 1) | (json[at] == '\t' ? 1 : 0);
        }
        return bits;
    }
}
