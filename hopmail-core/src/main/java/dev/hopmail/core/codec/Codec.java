package dev.hopmail.core.codec;

import java.util.function.ObjIntConsumer;

/**
 * Encodes a record, or an interface whose alternatives are records, from its declaration alone.
 *
 * <pre>
 * int, long, enum   zigzag varint (an enum's ordinal)
 * boolean           one byte
 * String, byte[]    length, then UTF-8 or the bytes
 * List, Map         count, then the elements or pairs in iteration order
 * nullable          a boolean, then the value if present
 * record            its components in order; the record must be public
 * interface         the alternative's {@link Tag} in one byte, then the record
 * </pre>
 *
 * <p>So a record's declaration is its format: a component that is added to a released one needs {@link Since}.
 */
public abstract class Codec<T> {
    /** The newest format, which this release writes once it is the cluster's level. It reads all earlier ones. */
    public static final int FORMAT = 9;

    /** The first format from which a cluster can be upgraded while it runs. Earlier ones are only read. */
    public static final int FIRST_LEVEL = 5;

    private static final ClassValue<Codec<?>> BY_TYPE = new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
            CodedBy own = type.getAnnotation(CodedBy.class);
            if (own == null) {
                return type.isRecord() ? RecordCodec.of(type) : new UnionCodec(type);
            }
            try {
                return own.value().getConstructor().newInstance();
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException("cannot encode " + type, e);
            }
        }
    };

    @SuppressWarnings("unchecked")
    public static <T> Codec<T> of(Class<T> type) {
        return (Codec<T>) BY_TYPE.get(type);
    }

    public abstract void write(Out out, T value);

    public abstract T read(In in);

    /**
     * Writes the value in the lowest format that holds all of it, and gives that format. If it is above {@code highest},
     * the bytes are of that format instead and lack what is newer, or are {@linkplain Out#spoiled useless}.
     *
     * @param label writes what precedes a value of that format
     */
    public final int writeLowest(Out out, T value, int highest, ObjIntConsumer<Out> label) {
        int start = out.size();
        for (int format = FIRST_LEVEL; ; format++) {
            out.useFormat(format);
            label.accept(out, format);
            write(out, value);
            if (out.wanted() == format || format >= highest) {
                return out.wanted();
            }
            out.resize(start);
        }
    }

    /** The same, for a caller that notes the format elsewhere. */
    public final int writeLowest(Out out, T value) {
        return writeLowest(out, value, FORMAT, (_, _) -> {});
    }

    /** The format must hold all of the value. */
    public final byte[] encode(T value, int format) {
        Out out = new Out(256);
        out.useFormat(format);
        write(out, value);
        out.checkWhole();
        return out.toBytes();
    }

    public final byte[] encode(T value) {
        return encode(value, FORMAT);
    }

    /** The value without the components that are newer than that format, which must be able to do without them. */
    public final T fitted(T value, int format) {
        Out out = new Out(256);
        out.useFormat(format);
        write(out, value);
        if (out.spoiled()) {
            out.checkWhole();
        }
        return decode(Slice.of(out.toBytes()), format);
    }

    /** Decodes exactly one value. */
    public final T decode(byte[] bytes) {
        return decode(Slice.of(bytes), FORMAT);
    }

    /** Decodes exactly one value that was written in that format. */
    public final T decode(Slice bytes, int format) {
        In in = bytes.in();
        in.useFormat(format);
        T value = read(in);
        if (in.hasMore()) {
            throw new MalformedException(
                    "bytes are left over after " + value.getClass().getSimpleName());
        }
        return value;
    }
}
