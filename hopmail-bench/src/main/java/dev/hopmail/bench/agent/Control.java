package dev.hopmail.bench.agent;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** An agent's bookkeeping: one small value, with the fields that change together side by side. */
public final class Control {
    public static final StateKey<byte[]> KEY = StateKey.bytes("c");
    static final int BYTES = 33;

    /** A running hash of the ids of all messages applied, in order. */
    public long hash;

    public int applied;
    public int sent;

    /** When the next timer-driven message falls due. */
    public long nextSend;

    long nextHop;
    boolean hopping;

    public Control(byte[] stored) {
        ByteBuffer in = ByteBuffer.wrap(stored);
        hash = in.getLong();
        applied = in.getInt();
        sent = in.getInt();
        nextSend = in.getLong();
        nextHop = in.getLong();
        hopping = in.get() != 0;
    }

    byte[] encode() {
        return ByteBuffer.allocate(BYTES)
                .putLong(hash)
                .putInt(applied)
                .putInt(sent)
                .putLong(nextSend)
                .putLong(nextHop)
                .put((byte) (hopping ? 1 : 0))
                .array();
    }

    /** Writes only the part that differs from {@code before}. */
    void save(Turn turn, byte[] before) {
        byte[] after = encode();
        int first = Arrays.mismatch(before, after);
        if (first >= 0) {
            int end = BYTES;
            while (before[end - 1] == after[end - 1]) {
                end--;
            }
            turn.patch(KEY, first, Arrays.copyOfRange(after, first, end));
        }
    }
}
