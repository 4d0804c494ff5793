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

    private byte[] bytes = EMPTY;
    private int from;
    private int length;
    private int hash;

    public static Name of(String text) {
        byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
        return new Name().set(encoded, 0, encoded.length);
    }

    /** For ASCII, the {@code hashCode} of the text. */
    public static int hash(byte[] bytes, int from, int end) {
        int hash = 0;
        for (int at = from; at < end; at++) {
            hash = 31 * hash + bytes[at];
        }
        return hash;
    }

    public static boolean isAscii(byte[] bytes, int from, int end) {
        int seen = 0;
        for (int at = from; at < end; at++) {
            seen |= bytes[at];
        }
        return seen >= 0;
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
        return isAscii(bytes, from, from + length) ? length : toString().length();
    }

    public boolean is(byte[] other, int otherFrom, int otherLength) {
        if (otherLength != length) {
            return false;
        }
        if (length < Long.BYTES) {
            int differences = 0;
            for (int i = 0; i < length; i++) {
                differences |= bytes[from + i] ^ other[otherFrom + i];
            }
            return differences == 0;
        }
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
