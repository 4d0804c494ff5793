package dev.hopmail.bench.agent;

import dev.hopmail.api.StateKey;
import dev.hopmail.api.Turn;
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
        read(stored);
    }

    void read(byte[] stored) {
        hash = (long) BigEndian.LONG.get(stored, 0);
        applied = (int) BigEndian.INT.get(stored, 8);
        sent = (int) BigEndian.INT.get(stored, 12);
        nextSend = (long) BigEndian.LONG.get(stored, 16);
        nextHop = (long) BigEndian.LONG.get(stored, 24);
        hopping = stored[32] != 0;
    }

    byte[] encode(Scratch scratch) {
        byte[] bytes = scratch.bytes(BYTES);
        BigEndian.LONG.set(bytes, 0, hash);
        BigEndian.INT.set(bytes, 8, applied);
        BigEndian.INT.set(bytes, 12, sent);
        BigEndian.LONG.set(bytes, 16, nextSend);
        BigEndian.LONG.set(bytes, 24, nextHop);
        bytes[32] = (byte) (hopping ? 1 : 0);
        return bytes;
    }

    /** Writes only the part that differs from {@code before}. */
    void save(Turn turn, byte[] before, Scratch scratch) {
        byte[] after = encode(scratch);
        int first = Arrays.mismatch(before, after);
        if (first >= 0) {
            int end = BYTES;
            while (before[end - 1] == after[end - 1]) {
                end--;
            }
            turn.patch(KEY, first, scratch.copy(after, first, end - first));
        }
    }
}
