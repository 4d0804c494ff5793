package dev.hopmail.bench.check;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Invariant;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Sorts the record's rows into buckets, and hands them on in chunks. Not thread-safe.
 *
 * <pre>
 * row       agent (4 bytes), length of the rest (2 bytes), kind, then varints
 * TURN      turn, incarnation, host, commit time, then the note
 * SENT      sender, seq, stream, due
 * OPERATED  sender, seq, incarnation, time
 * *_STAMP   sender, seq, then a {@link Stamp}
 * </pre>
 */
public final class Rows {
    static final int TURN = 1;
    static final int SENT = 2;
    static final int OPERATED = 3;
    static final int SEND_STAMP = 4;
    static final int APPLY_STAMP = 5;
    static final int HEADER_BYTES = 6;
    private static final int CHUNK_BYTES = 16 << 10;

    /** Takes whole rows of one bucket. */
    public interface Sink {
        void accept(int bucket, byte[] chunk);
    }

    private final Out[] buckets;
    private final int[] fullAt;
    private final Sink sink;
    private final Out row = new Out(256);

    public Rows(int bucketCount, Sink sink) {
        this.sink = sink;
        buckets = new Out[bucketCount];
        Arrays.setAll(buckets, _ -> new Out(256));
        // Buckets fill at one speed. First chunks of different sizes keep them from all being sent at once.
        fullAt = new int[bucketCount];
        Arrays.setAll(fullAt, bucket -> CHUNK_BYTES * (bucket + 1) / bucketCount);
    }

    public void turn(int agent, long turn, long incarnation, int host, long time, byte[] note) {
        row.writeByte(TURN);
        row.writeLong(turn);
        row.writeLong(incarnation);
        row.writeInt(host);
        row.writeLong(time);
        row.writeRaw(note, 0, note.length);
        file(agent);
    }

    public void sent(int receiver, int sender, int seq, int stream, long due) {
        aboutMessage(receiver, SENT, sender, seq, stream, due);
    }

    /** The breaker acted for the turn in which that agent handled that message. */
    public void operated(int agent, long messageId, long incarnation, long time) {
        aboutMessage(agent, OPERATED, (int) (messageId >>> 32), (int) messageId, incarnation, time);
    }

    void stamp(int receiver, int kind, int sender, int seq, Stamp stamp) {
        row.writeByte(kind);
        row.writeInt(sender);
        row.writeInt(seq);
        stamp.write(row);
        file(receiver);
    }

    private void aboutMessage(int agent, int kind, int sender, int seq, long detail, long time) {
        row.writeByte(kind);
        row.writeInt(sender);
        row.writeInt(seq);
        row.writeLong(detail);
        row.writeLong(time);
        file(agent);
    }

    private void file(int agent) {
        Invariant.atMost("a row's length", row.size(), Character.MAX_VALUE);
        int bucket = agent % buckets.length;
        Out out = buckets[bucket];
        for (int shift = 24; shift >= 0; shift -= 8) {
            out.writeByte(agent >>> shift);
        }
        out.writeByte(row.size() >>> 8);
        out.writeByte(row.size());
        out.writeRaw(row.array(), 0, row.size());
        row.clear();
        if (out.size() >= fullAt[bucket]) {
            fullAt[bucket] = CHUNK_BYTES;
            handOn(bucket);
        }
    }

    private void handOn(int bucket) {
        if (buckets[bucket].size() > 0) {
            sink.accept(bucket, buckets[bucket].toBytes());
            buckets[bucket].clear();
        }
    }

    public void flush() {
        IntStream.range(0, buckets.length).forEach(this::handOn);
    }
}
