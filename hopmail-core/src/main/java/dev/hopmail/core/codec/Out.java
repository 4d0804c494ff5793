package dev.hopmail.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing buffer of encoded values. */
public final class Out {
    private byte[] buffer;
    private int size;
    private int format = Codec.FORMAT;
    private int wanted = Codec.FORMAT;
    private boolean spoiled;

    public Out(int capacity) {
        buffer = new byte[capacity];
    }

    /** Writes what follows in that format, and so leaves out what is newer. */
    public void useFormat(int older) {
        format = older;
        wanted = older;
        spoiled = false;
    }

    public int format() {
        return format;
    }

    /** Its format, or that of the newest thing that it has left out since {@link #useFormat}. */
    public int wanted() {
        return wanted;
    }

    /** Whether it has been given something that its format can neither hold nor do without. */
    public boolean spoiled() {
        return spoiled;
    }

    public void checkWhole() {
        if (wanted > format) {
            throw new IllegalStateException(
                    "broken invariant: a value of format " + wanted + " is written in " + format);
        }
    }

    /** Whether its format lacks something of the format {@code since} that is to be written. */
    boolean lacks(int since, boolean essential) {
        if (since <= format) {
            return false;
        }
        wanted = Math.max(wanted, since);
        spoiled |= essential;
        return true;
    }

    /** Takes back the component that began at that size, if its format is older than {@code since}. Public for the generated codecs. */
    public void endComponent(int start, boolean spoiledBefore, int since) {
        if (since > format) {
            // A reader is given zeros in its place, so with nothing but zeros nothing is lost.
            for (int i = start; i < size; i++) {
                wanted = buffer[i] == 0 ? wanted : Math.max(wanted, since);
            }
            size = start;
            spoiled = spoiledBefore;
        }
    }

    public void writeByte(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeInt(int value) {
        writeLong(value);
    }

    /** Zigzag, then seven bits to a byte, lowest first. */
    public void writeLong(long value) {
        reserve(10);
        byte[] bytes = buffer;
        int at = size;
        long rest = (value << 1) ^ (value >> 63);
        while ((rest & ~0x7FL) != 0) {
            bytes[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[at] = (byte) rest;
        size = at + 1;
    }

    public void writeBytes(byte[] value) {
        writeInt(value.length);
        writeRaw(value, 0, value.length);
    }

    public void writeString(String value) {
        // Nearly every string is a short name in ASCII, which needs no array of its own.
        int start = size;
        int length = value.length();
        writeInt(length);
        reserve(length);
        int seen = 0;
        for (int i = 0; i < length; i++) {
            char next = value.charAt(i);
            seen |= next;
            buffer[size + i] = (byte) next;
        }
        size += length;
        if (seen >= 0x80) {
            size = start;
            writeBytes(value.getBytes(StandardCharsets.UTF_8));
        }
    }

    /** Appends bytes without a length. */
    public void writeRaw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    /** Makes room for so many more bytes. */
    public void reserve(int more) {
        if (more > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(size + more + 256, buffer.length + buffer.length / 2));
        }
    }

    public int size() {
        return size;
    }

    /** The backing array, valid up to {@link #size} and until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    /** Drops the bytes past that size, or adds some for the caller to fill. */
    public void resize(int newSize) {
        reserve(newSize - size);
        size = newSize;
    }

    public void clear() {
        size = 0;
    }
}
