package dev.hopmail.core.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads what {@link Out} wrote. Any bad input throws {@link MalformedException}, and so does any other spelling of a number
 * or a boolean, so that bytes that are passed on unread equal those of their values encoded again.
 */
public final class In {
    private static final byte[] NO_BYTES = {};
    private static final byte[] ZEROS = new byte[64];

    private byte[] buffer;
    private int end;
    private int position;
    private int format = Codec.FORMAT;
    private long itemsLeft = Long.MAX_VALUE;

    public In(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public In(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.end = offset + length;
    }

    /** Starts again, on another range. */
    @SuppressWarnings("ReferenceEquality") // The very same array, not an equal one.
    public void reset(byte[] other, int offset, int length) {
        // Storing a reference into a long-lived object costs a memory fence.
        if (buffer != other) {
            buffer = other;
        }
        position = offset;
        end = offset + length;
    }

    /** The bytes that are left. */
    public int remaining() {
        return end - position;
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

    public void useFormat(int older) {
        format = older;
    }

    /** Zeros in place of the input, if that is older than {@code since}. Public for the generated codecs. */
    public In since(int since) {
        return format >= since ? this : new In(ZEROS);
    }

    public int format() {
        return format;
    }

    /** The whole array, of which this reads a range. */
    public byte[] array() {
        return buffer;
    }

    /** The next byte's place in {@link #array}. */
    public int position() {
        return position;
    }

    /** Goes to another {@link #position}. */
    public void seek(int other) {
        position = Objects.checkIndex(other, end + 1);
    }

    /** Passes over a string or an array, and gives the place of its first byte. */
    public int skipBytes() {
        int length = readCount();
        position += length;
        return position - length;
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
        int value = readByte();
        if (value > 1) {
            throw new MalformedException(value + " is no boolean");
        }
        return value != 0;
    }

    public int readInt() {
        long value = readLong();
        if (value != (int) value) {
            throw new MalformedException(value + " does not fit 32 bits");
        }
        return (int) value;
    }

    /** Reads the number of one of that many constants. */
    public int readOrdinal(int constants) {
        int ordinal = readInt();
        if (ordinal < 0 || ordinal >= constants) {
            throw new MalformedException("none of " + constants + " constants has number " + ordinal);
        }
        return ordinal;
    }

    public long readLong() {
        int at = position;
        int first = at < end ? buffer[at] : -1;
        if (first < 0) {
            return readLongOfManyBytes();
        }
        position = at + 1;
        return (first >>> 1) ^ -(first & 1L);
    }

    private long readLongOfManyBytes() {
        byte[] bytes = buffer;
        long value = 0;
        for (int at = position, shift = 0; at < end && shift < Long.SIZE; at++, shift += 7) {
            int next = bytes[at];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                if (next == 0 || (shift == 63 && next > 1)) {
                    throw new MalformedException("a number has bits to spare");
                }
                position = at + 1;
                return (value >>> 1) ^ -(value & 1);
            }
        }
        throw new MalformedException(remaining() < 10 ? "the record ends early" : "a number is longer than 10 bytes");
    }

    /** Reads a length or a count, which cannot exceed the bytes that remain. */
    public int readCount() {
        long count = readLong();
        if (count < 0 || count > end - position) {
            throw badCount(count);
        }
        return (int) count;
    }

    /** From now on, all lists, maps and arrays of numbers together may have that many items. */
    public void limitItems(long most) {
        itemsLeft = most;
    }

    /** Reads a count of items, each of which may take many times its bytes once decoded. */
    public int readItemCount() {
        int count = readCount();
        itemsLeft -= count;
        if (itemsLeft < 0) {
            throw new MalformedException("it has too many items, at a list of " + count);
        }
        return count;
    }

    private MalformedException badCount(long count) {
        return new MalformedException("a length of " + count + " with " + remaining() + " bytes left");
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
