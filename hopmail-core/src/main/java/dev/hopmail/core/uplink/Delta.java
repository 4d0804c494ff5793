package dev.hopmail.core.uplink;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.store.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value's new bytes in terms of its old ones. Ranges may be copied in any order, so an entry that is added to a list,
 * dropped or moved costs as little as one that is changed.
 *
 * <pre>delta = (new bytes, offset of a range of the old value, its length)*</pre>
 */
public final class Delta {
    /** A smaller value is cheaper to send whole. */
    private static final int LEAST_BYTES = 256;

    private static final int BLOCK_BYTES = 2 * Long.BYTES;
    private static final int MOST_BLOCKS = 1 << 14;
    /** After so many places without a match, the search takes longer steps, so unrelated bytes cost little time. */
    private static final int MISSES_PER_STEP = 64;

    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final byte[] old;
    private final byte[] value;
    /** The offsets of some blocks of the old value, by their hash. */
    private final int[] blocks;

    private Delta(byte[] old, byte[] value) {
        this.old = old;
        this.value = value;
        // A power of two, so that a search in odd steps comes upon the start of a block.
        int stride = Math.max(BLOCK_BYTES, Integer.highestOneBit(old.length / MOST_BLOCKS));
        blocks = new int[2 * Integer.highestOneBit(old.length / stride)];
        for (int at = (old.length - BLOCK_BYTES) & -stride; at >= 0; at -= stride) {
            blocks[slot(old, at)] = at;
        }
    }

    /** Gives null unless the delta saves half of the value's bytes. */
    public static byte @Nullable [] between(byte @Nullable [] old, byte[] value) {
        return old == null || Math.min(old.length, value.length) < LEAST_BYTES ? null : new Delta(old, value).encode();
    }

    private int slot(byte[] bytes, int at) {
        long hash = (Bytes.longAt(bytes, at) * MIXER + Bytes.longAt(bytes, at + Long.BYTES)) * MIXER;
        return (int) (hash >>> Long.numberOfLeadingZeros(blocks.length - 1L));
    }

    private byte @Nullable [] encode() {
        Out out = new Out(LEAST_BYTES);
        int most = value.length / 2;
        int done = 0;
        int shift = 0;
        int misses = 0;
        for (int at = 0; at <= value.length - BLOCK_BYTES; ) {
            // Repetitive bytes match in many places, and the best is usually in line with the last match.
            int from = blocks[slot(value, at)];
            int length = matching(from, at);
            int inLine = from == at + shift ? 0 : matching(at + shift, at);
            if (inLine > length) {
                from = at + shift;
                length = inLine;
            }
            if (length < BLOCK_BYTES) {
                at += 1 + 2 * (misses++ / MISSES_PER_STEP);
                continue;
            }
            shift = from - at;
            int start = at;
            while (start > done && start + shift > 0 && value[start - 1] == old[start + shift - 1]) {
                start--;
            }
            if (out.size() + start - done > most) {
                return null;
            }
            at += length;
            write(out, done, start, start + shift, at - start);
            done = at;
            misses = 0;
        }
        if (out.size() + value.length - done > most) {
            return null;
        }
        if (done < value.length) {
            write(out, done, value.length, 0, 0);
        }
        return out.toBytes();
    }

    private int matching(int from, int at) {
        int most = Math.min(old.length - from, value.length - at);
        if (most < BLOCK_BYTES || Bytes.longAt(old, from) != Bytes.longAt(value, at)) {
            return 0;
        }
        int differs = Arrays.mismatch(old, from, from + most, value, at, at + most);
        return differs < 0 ? most : differs;
    }

    private void write(Out out, int newFrom, int newEnd, int oldFrom, int oldLength) {
        out.writeInt(newEnd - newFrom);
        out.writeRaw(value, newFrom, newEnd - newFrom);
        out.writeInt(oldFrom);
        out.writeInt(oldLength);
    }

    /**
     * The new value, which always has that length. A faulty host's delta leaves zeros from where it stops making sense, and
     * never reads outside the old value, where another agent's lies.
     */
    public static byte[] apply(Slice old, In delta, int length) {
        byte[] value = new byte[length];
        try {
            for (int done = 0; delta.hasMore(); ) {
                int start = delta.skipBytes();
                int added = delta.position() - start;
                int from = delta.readInt();
                int copied = delta.readInt();
                if (from < 0 || copied < 0 || copied > old.length() - from || copied > length - done - added) {
                    break;
                }
                System.arraycopy(delta.array(), start, value, done, added);
                System.arraycopy(old.array(), old.from() + from, value, done + added, copied);
                done += added + copied;
            }
            return value;
        } catch (MalformedException _) {
            return value;
        }
    }
}
