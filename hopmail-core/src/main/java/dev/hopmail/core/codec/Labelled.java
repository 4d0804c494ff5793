package dev.hopmail.core.codec;

/**
 * Writes a value in the lowest format that holds it, so its bytes are the same from every release that can have it.
 *
 * <pre>
 * value                  in format 5
 * 255, format, value     in a later one
 * </pre>
 *
 * <p>The value must begin with a tag, a count or a length, none of which begins with 255.
 */
public final class Labelled {
    /** The first byte of a label. */
    public static final int MARK = 255;

    private Labelled() {}

    /** As {@link Codec#writeLowest}. */
    public static <T> int write(Codec<T> codec, Out out, T value, int highest) {
        return codec.writeLowest(out, value, highest, Labelled::label);
    }

    private static void label(Out out, int format) {
        if (format > Codec.FIRST_LEVEL) {
            out.writeByte(MARK);
            out.writeByte(format);
        }
    }

    /** Decodes exactly one value. If its container has a {@code format} from before labels, so has the value. */
    public static <T> T decode(Codec<T> codec, Slice bytes, int format) {
        if (format < Codec.FIRST_LEVEL) {
            return codec.decode(bytes, format);
        }
        In in = open(bytes);
        return codec.decode(new Slice(in.array(), in.position(), in.remaining()), in.format());
    }

    /** Opens those bytes at their value, and set to its format. */
    public static In open(Slice bytes) {
        In in = bytes.in();
        if (in.readByte() == MARK) {
            in.readFormat();
        } else {
            in.seek(bytes.from());
            in.useFormat(Codec.FIRST_LEVEL);
        }
        return in;
    }
}
