package dev.hopmail.core.group;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;

/** How a service's records lie in a log entry. {@code micros} is the entry's clock, from which numbers may be counted. */
public interface RecordLayout<R> {
    void write(Out out, R record, long micros);

    /** The record may refer to the entry's bytes until it has been applied. */
    R read(In in, long micros);

    /** The layout that the records' declarations give. */
    static <R> RecordLayout<R> declaredBy(Class<R> type) {
        Codec<R> codec = Codec.of(type);
        return new RecordLayout<>() {
            @Override
            public void write(Out out, R record, long micros) {
                codec.write(out, record);
            }

            @Override
            public R read(In in, long micros) {
                return codec.read(in);
            }
        };
    }
}
