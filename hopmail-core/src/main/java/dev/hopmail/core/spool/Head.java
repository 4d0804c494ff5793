package dev.hopmail.core.spool;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A queue's file {@code ID.head}, of two blocks. The second counts under another name, so release 0.7.0 passes over it.
 *
 * <pre>
 * device  agent  timed digest:8 ...
 * segment:8  bytes:8  lastMicros:8  kept:4  level:4  createAs  count:4  passed digest:8 ...  untimed digest:8 ...
 * </pre>
 *
 * @param more null if release 0.7.0 wrote it
 */
@SuppressWarnings("ArrayRecordComponent")
record Head(QueueName name, long[] timed, @Nullable More more) {
    private static final String MORE = "+";

    /**
     * The digests are those of all records up to so many {@code bytes} of that {@code segment}.
     *
     * @param level the cluster's, as far as the host knew
     */
    record More(
            long segment,
            long bytes,
            long lastMicros,
            int kept,
            int level,
            String createAs,
            long[] passed,
            long[] untimed) {}

    byte[] encode(String file) {
        ByteBuffer body = ByteBuffer.allocate(Blocks.sizeOf(name.device(), name.agent()) + Long.BYTES * timed.length);
        Blocks.putTexts(body, name.device(), name.agent());
        byte[] first = Blocks.frame(file, putAll(body, timed));
        if (more == null) {
            return first;
        }
        body = ByteBuffer.allocate(
                Blocks.sizeOf(more.createAs) + Long.BYTES * (5 + more.passed.length + more.untimed.length));
        body.putLong(more.segment).putLong(more.bytes).putLong(more.lastMicros);
        Blocks.putTexts(body.putInt(more.kept).putInt(more.level), more.createAs);
        putAll(body.putInt(more.passed.length), more.passed);
        byte[] second = Blocks.frame(file + MORE, putAll(body, more.untimed));
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    /** Null if its first block is not sound. */
    static @Nullable Head decode(String file, byte[] bytes) {
        List<More> more = Blocks.scan(file + MORE, bytes, Head::decodeMore).items();
        List<Head> heads = Blocks.scan(
                        file,
                        bytes,
                        body -> new Head(
                                new QueueName(Blocks.getText(body), Blocks.getText(body)),
                                rest(body),
                                more.isEmpty() ? null : more.getFirst()))
                .items();
        return heads.isEmpty() ? null : heads.getFirst();
    }

    private static More decodeMore(ByteBuffer body) {
        return new More(
                body.getLong(),
                body.getLong(),
                body.getLong(),
                body.getInt(),
                body.getInt(),
                Blocks.getText(body),
                take(body, body.getInt()),
                rest(body));
    }

    private static ByteBuffer putAll(ByteBuffer body, long[] digests) {
        for (long digest : digests) {
            body.putLong(digest);
        }
        return body;
    }

    private static long[] rest(ByteBuffer body) {
        return take(body, body.remaining() / Long.BYTES);
    }

    private static long[] take(ByteBuffer body, int count) {
        return LongStream.range(0, count).map(_ -> body.getLong()).toArray();
    }
}
