package dev.hopmail.core.log;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Versioned;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * What a snapshot keeps of the {@link Digests} of the entries that it covers: the latest values of each field, 88 KiB at most.
 * It shows a fork whose other side is at least a 256th as long as what this log has written since that side's end.
 *
 * @param through the last entry that it tells of
 * @param rows for each field, its values at the multiples of its stride, newest first
 */
public record DigestTrail(long through, List<byte[]> rows) {
    public static final Codec<DigestTrail> STORED = new Versioned<>(DigestTrail.class);
    public static final DigestTrail NONE = new DigestTrail(0, List.of());

    private static final int MOST_VALUES = 8192;

    static DigestTrail of(long through, LongUnaryOperator digestAt) {
        return new DigestTrail(
                through,
                IntStream.range(0, Digests.FIELDS)
                        .mapToObj(field -> row(field, through, digestAt))
                        .toList());
    }

    private static byte[] row(int field, long through, LongUnaryOperator digestAt) {
        long stride = Digests.stride(field);
        byte[] row = new byte[(int) Math.min(MOST_VALUES, through / stride) * bytes(field)];
        long index = through - through % stride;
        for (int at = 0; at < row.length; index -= stride) {
            long value = Digests.field(digestAt.applyAsLong(index), field);
            for (int i = 0; i < bytes(field); i++) {
                row[at++] = (byte) (value >>> (Byte.SIZE * i));
            }
        }
        return row;
    }

    private static int bytes(int field) {
        return Math.ceilDiv(Digests.bits(field), Byte.SIZE);
    }

    /** The fields that it still has of that entry's digest. */
    public long digestAt(long index) {
        long digest = Digests.UNKNOWN;
        for (int field = 0; field < rows.size() && index > 0 && index <= through; field++) {
            byte[] row = rows.get(field);
            long at = (through / Digests.stride(field) - index / Digests.stride(field)) * bytes(field);
            for (int i = 0; i < bytes(field) && at + i < row.length; i++) {
                digest |= Byte.toUnsignedLong(row[(int) at + i]) << (Digests.shift(field) + Byte.SIZE * i);
            }
        }
        return digest;
    }
}
