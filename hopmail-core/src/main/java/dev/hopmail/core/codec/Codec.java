package dev.hopmail.core.codec;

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
    /** The format that this release writes, in log entries, snapshots and parcels. It reads all earlier ones. */
    public static final int FORMAT = 5;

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

    public final byte[] encode(T value) {
        Out out = new Out(256);
        write(out, value);
        return out.toBytes();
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
