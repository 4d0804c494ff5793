package dev.hopmail.core.codec;

/**
 * Stores a record behind its format's number, so that it can gain components. The number is negated, because up to format 4
 * such a record stood alone and began with a count or an index.
 */
public final class Versioned<T> extends Codec<T> {
    private static final int LAST_BARE_FORMAT = 4;

    private final Codec<T> record;

    public Versioned(Class<T> type) {
        this.record = Codec.of(type);
    }

    @Override
    public void write(Out out, T value) {
        record.writeLowest(out, value, FORMAT, (bytes, format) -> bytes.writeLong(-format));
    }

    @Override
    public T read(In in) {
        int start = in.position();
        long format = -in.readLong();
        if (format <= 0) {
            in.seek(start);
            format = LAST_BARE_FORMAT;
        } else if (format > FORMAT) {
            throw new MalformedException("the data has format " + format + ", and this release reads 1 to " + FORMAT);
        }
        in.useFormat((int) format);
        return record.read(in);
    }
}
