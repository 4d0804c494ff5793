package dev.hopmail.core.log;

import java.util.Arrays;

/**
 * A digest of a log through each of its entries. Raft takes entries of one index and term for equal, but a leader that is put
 * back with its memory writes others than it had written.
 *
 * <p>Each term's digests start afresh. Its first roll has the last one before it, so they still cover the whole log.
 *
 * <p>A digest has five fields. The first is a hash of the term's entries so far. The others repeat a little of that hash as it
 * was at the last multiple of ever longer strides, so a {@link DigestTrail} can judge an old digest by few values. 0 is an unknown field.
 */
public final class Digests {
    /** For a snapshot from below {@link #LEVEL}, and the rest of its term. */
    public static final long UNKNOWN = 0;

    /** From which they are stored and sent. */
    static final int LEVEL = 7;

    static final int FIELDS = 5;

    private static final int HASH_BITS = 24;
    private static final int REPEATED_BITS = 10;
    private static final int STRIDE_BITS = 5;
    private static final long ODD_MIXER = 0x9E3779B97F4A7C15L;

    private long[] values = new long[16];
    private long first;

    Digests() {}

    /** The digest through the entry at that index, which has that {@link LogEntry#checksum}. */
    static long after(long previous, long index, boolean beginsTerm, int checksum) {
        if (field(previous, 0) == UNKNOWN && !beginsTerm) {
            return UNKNOWN;
        }
        long digest = beginsTerm ? UNKNOWN : previous;
        long mixed = ((field(digest, 0) << Integer.SIZE) + checksum) * ODD_MIXER;
        long hash = ((mixed ^ (mixed >>> 29)) * ODD_MIXER) >>> Integer.SIZE;
        for (int field = 0; field < FIELDS && index % stride(field) == 0; field++) {
            digest ^= (field(digest, field) ^ (1 + hash % mask(field))) << shift(field);
        }
        return digest;
    }

    /** Whether some field is known in both, and is not the same. */
    public static boolean differ(long one, long other) {
        for (int field = 0; field < FIELDS && one != other; field++) {
            long own = field(one, field);
            long theirs = field(other, field);
            if (own != theirs && own != UNKNOWN && theirs != UNKNOWN) {
                return true;
            }
        }
        return false;
    }

    static long field(long digest, int field) {
        return (digest >>> shift(field)) & mask(field);
    }

    static long stride(int field) {
        return 1L << (STRIDE_BITS * field);
    }

    static int bits(int field) {
        return field == 0 ? HASH_BITS : REPEATED_BITS;
    }

    static int shift(int field) {
        return field == 0 ? 0 : HASH_BITS + (field - 1) * REPEATED_BITS;
    }

    private static long mask(int field) {
        return (1L << bits(field)) - 1;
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
