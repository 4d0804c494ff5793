package dev.hopmail.core.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A range of someone else's array, encoded as a {@code byte[]} is. One that has been decoded borrows from its input, so
 * in a frame it is valid only while that frame is being received. Whoever keeps it for longer takes a {@link #copy}.
 */
@CodedBy(Slice.Coder.class)
public final class Slice {
    public static final Slice EMPTY = of(new byte[0]);

    private final byte[] array;
    private final int from;
    private final int length;

    public Slice(byte[] array, int from, int length) {
        this.array = array;
        this.from = from;
        this.length = length;
    }

    public static Slice of(byte[] whole) {
        return new Slice(whole, 0, whole.length);
    }

    public byte[] array() {
        return array;
    }

    public int from() {
        return from;
    }

    public int length() {
        return length;
    }

    public In in() {
        return new In(array, from, length);
    }

    public byte[] toBytes() {
        return Arrays.copyOfRange(array, from, from + length);
    }

    public Slice copy() {
        return of(toBytes());
    }

    /** Copies it to that place, and gives the copy. */
    public Slice copyTo(byte[] other, int at) {
        System.arraycopy(array, from, other, at, length);
        return new Slice(other, at, length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Slice that
                && Arrays.equals(array, from, from + length, that.array, that.from, that.from + that.length);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(toBytes());
    }

    @Override
    public String toString() {
        return length + "B";
    }

    /** Reads without copying. */
    public static final class Coder extends Codec<Slice> {
        @Override
        public void write(Out out, Slice slice) {
            out.writeInt(slice.length);
            out.writeRaw(slice.array, slice.from, slice.length);
        }

        @Override
        public Slice read(In in) {
            int from = in.skipBytes();
            return new Slice(in.array(), from, in.position() - from);
        }
    }
}
