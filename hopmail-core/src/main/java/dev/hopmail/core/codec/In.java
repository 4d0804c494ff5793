package dev.hopmail.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link Out} wrote. Any bad input throws {@link MalformedException}. */
public final class In {
    private static final byte[] NO_BYTES = {};
    private static final byte[] ZEROS = new byte[64];

    private final byte[] buffer;
    private final int end;
    private int position;
    private int format = Codec.FORMAT;

    public In(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public In(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.end = offset + length;
    }

    /** Reads the byte that names the format of all that follows. */
    public int readFormat() {
        int named = readByte();
        if (named < 1 || named > Codec.FORMAT) {
            throw new MalformedException(
                    "the data has format " + named + ", and this release reads 1 to " + Codec.FORMAT);
        }
        useFormat(named);
        return named;
    }

    void useFormat(int older) {
        format = older;
    }

    /** Zeros in place of the input, if that is older than {@code since}. Public for the generated codecs. */
    public In since(int since) {
        return format >= since ? this : new In(ZEROS);
    }

    public boolean hasMore() {
        return position < end;
    }

    public int readByte() {
        if (position >= end) {
            throw new MalformedException("the record ends early");
        }
        return buffer[position++] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        long value = readLong();
        if (value != (int) value) {
            throw new MalformedException(value + " does not fit 32 bits");
        }
        return (int) value;
    }

    public long readLong() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return (value >>> 1) ^ -(value & 1);
            }
        }
        throw new MalformedException("a number is longer than 10 bytes");
    }

    /** Reads a length or a count, which cannot exceed the bytes that remain. */
    public int readCount() {
        int count = readInt();
        if (count < 0 || count > end - position) {
            throw new MalformedException("a length of " + count + " with " + (end - position) + " bytes left");
        }
        return count;
    }

    public byte[] readBytes() {
        int length = readCount();
        position += length;
        return length == 0 ? NO_BYTES : Arrays.copyOfRange(buffer, position - length, position);
    }

    public String readString() {
        int length = readCount();
        position += length;
        return length == 0 ? "" : new String(buffer, position - length, length, StandardCharsets.UTF_8);
    }
}
