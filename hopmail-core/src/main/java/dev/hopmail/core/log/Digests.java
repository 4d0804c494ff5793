package dev.hopmail.core.log;

import java.util.Arrays;

/**
 * A digest of a log through each of its entries. Raft takes entries of one index and term for equal, but a leader that is put
 * back with its memory writes others than it had written.
 *
 * <p>Each term's digests start afresh. Its first roll has the last one before it, so they still cover the whole log.
 */
final class Digests {
    /** For a snapshot from below {@link #LEVEL}, and the rest of its term. */
    static final long UNKNOWN = 0;

    /** From which they are stored and sent. */
    static final int LEVEL = 7;

    private static final long ODD_MIXER = 0x9E3779B97F4A7C15L;

    private long[] values = new long[16];
    private long first;

    /** The digest through an entry with that {@link LogEntry#checksum}. */
    static long after(long previous, boolean beginsTerm, int checksum) {
        if (previous == UNKNOWN && !beginsTerm) {
            return UNKNOWN;
        }
        return (Long.rotateLeft(beginsTerm ? 1 : previous, 29) + checksum) * ODD_MIXER | 1;
    }

    static boolean differ(long one, long other) {
        return one != other && one != UNKNOWN && other != UNKNOWN;
    }

    void startAt(long index, long digest) {
        first = index;
        put(index, digest);
    }

    long at(long index) {
        return values[(int) (index - first)];
    }

    void put(long index, long digest) {
        if (index - first == values.length) {
            values = Arrays.copyOf(values, 2 * values.length);
        }
        values[(int) (index - first)] = digest;
    }

    void keepOnly(long from, long through) {
        values = Arrays.copyOfRange(values, (int) (from - first), (int) (through - first + 1));
        first = from;
    }
}
