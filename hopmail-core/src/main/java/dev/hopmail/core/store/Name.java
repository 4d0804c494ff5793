package dev.hopmail.core.store;

import dev.hopmail.core.codec.Out;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A name in UTF-8, where it lies in some array. One object stands for many names in turn, so whoever is handed one must
 * not keep it. Names are equal when their bytes are, so the bytes must be well-formed.
 */
public final class Name {
    private static final byte[] EMPTY = {};
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;
    private static final long EVEN_PAIRS = 0x0000FFFF0000FFFFL;
    private static final int FACTOR_2 = 31 * 31;
    private static final int FACTOR_4 = FACTOR_2 * FACTOR_2;
    private static final int FACTOR_8 = (int) ((long) FACTOR_4 * FACTOR_4);

    private byte[] bytes = EMPTY;
    private int from;
    private int length;
    private int hash;
    /** All of a name of at most eight bytes, as {@link #word} gives it. */
    private long head;

    public static Name of(String text) {
        byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
        return new Name().set(encoded, 0, encoded.length);
    }

    /** One to eight bytes, in the high end of a number. Names are read a word at a time, since most fit one or two. */
    private static long word(byte[] bytes, int from, int count) {
        return from <= bytes.length - Long.BYTES
                ? Bytes.longAt(bytes, from) << (-Byte.SIZE * count)
                : lastWord(bytes, from, count);
    }

    private static long lastWord(byte[] bytes, int from, int count) {
        long word = 0;
        for (int at = from; at < from + count; at++) {
            word = (word >>> Byte.SIZE) | ((long) bytes[at] << (Long.SIZE - Byte.SIZE));
        }
        return word;
    }

    /** How many bytes of a range go into its first word, so that all later words are full. */
    private static int firstCount(int length) {
        return ((length - 1) & (Long.BYTES - 1)) + 1;
    }

    /** The {@code hashCode} of the text. */
    public static int hash(byte[] bytes, int from, int end) {
        int hash = 0;
        for (int at = from, count = firstCount(end - from); at < end; at += count, count = Long.BYTES) {
            long word = word(bytes, at, count);
            if ((word & HIGH_BITS) != 0) {
                return new String(bytes, from, end - from, StandardCharsets.UTF_8).hashCode();
            }
            long pairs = (word & EVEN_BYTES) * 31 + (word >>> Byte.SIZE & EVEN_BYTES);
            long fours = (pairs & EVEN_PAIRS) * FACTOR_2 + (pairs >>> Short.SIZE & EVEN_PAIRS);
            hash = hash * FACTOR_8 + (int) fours * FACTOR_4 + (int) (fours >>> Integer.SIZE);
        }
        return hash;
    }

    /** Whether it is all printable ASCII. */
    public static boolean isPlain(byte[] bytes, int from, int end) {
        long faults = 0;
        for (int at = from, count = firstCount(end - from); at < end; at += count, count = Long.BYTES) {
            long word = word(bytes, at, count);
            // The three terms set the high bit of a byte that is past ASCII, is the last of ASCII, or is before a
            // space.
            faults |= (word | (word + ONES) | ~(word + (0x80 - ' ') * ONES)) & (HIGH_BITS << (-Byte.SIZE * count));
        }
        return faults == 0;
    }

    public Name set(byte[] array, int start, int end) {
        return set(array, start, end, hash(array, start, end));
    }

    @SuppressWarnings("ReferenceEquality") // The very same array, not an equal one.
    public Name set(byte[] array, int start, int end, int knownHash) {
        // Storing a reference into a long-lived object costs a memory fence.
        if (bytes != array) {
            bytes = array;
        }
        from = start;
        length = end - start;
        hash = knownHash;
        head = length == 0 || length > Long.BYTES ? 0 : word(array, start, length);
        return this;
    }

    public byte[] array() {
        return bytes;
    }

    public int from() {
        return from;
    }

    public int end() {
        return from + length;
    }

    public int hash() {
        return hash;
    }

    /** In bytes. */
    public int length() {
        return length;
    }

    /** The {@code length} of the text. */
    public int chars() {
        return isPlain(bytes, from, from + length) ? length : toString().length();
    }

    public boolean is(byte[] other, int otherFrom, int otherLength) {
        if (otherLength != length) {
            return false;
        }
        return (length > 0 && length <= Long.BYTES)
                ? word(other, otherFrom, length) == head
                : hasBytesAt(other, otherFrom);
    }

    private boolean hasBytesAt(byte[] other, int otherFrom) {
        return Arrays.equals(bytes, from, from + length, other, otherFrom, otherFrom + length);
    }

    public boolean is(Name other) {
        return is(other.bytes, other.from, other.length);
    }

    public void copyTo(byte[] target, int at) {
        System.arraycopy(bytes, from, target, at, length);
    }

    /** As {@link Out#writeString}. */
    public void writeTo(Out out) {
        out.writeInt(length);
        out.writeRaw(bytes, from, length);
    }

    @Override
    public String toString() {
        return new String(bytes, from, length, StandardCharsets.UTF_8);
    }
}
