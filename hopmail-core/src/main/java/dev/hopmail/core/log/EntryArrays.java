package dev.hopmail.core.log;

import dev.hopmail.core.store.Footprint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The arrays that hold cached entries, in sizes that are powers of two. The one that was given back last is taken first, since
 * it is likeliest to be in the processor's cache.
 */
final class EntryArrays {
    private static final int LEAST_BITS = 8;
    // Rounding a rare larger one up would waste more than using it again saves.
    private static final int MOST_BITS = 20;
    private static final int MOST_SPARE_BYTES = 12 << 20;

    private final List<ArrayDeque<byte[]>> spare = new ArrayList<>();
    private long spareBytes;

    EntryArrays() {
        for (int bits = LEAST_BITS; bits <= MOST_BITS; bits++) {
            spare.add(new ArrayDeque<>(1));
        }
    }

    /** At least that long, and holding anything. */
    byte[] take(int bytes) {
        int bits = bitsFor(bytes);
        if (bits > MOST_BITS) {
            return new byte[bytes];
        }
        byte[] array = spare.get(bits - LEAST_BITS).pollFirst();
        if (array == null) {
            return new byte[1 << bits];
        }
        spareBytes -= footprint(array);
        return array;
    }

    /** One from {@link #take} that no thread will read again. */
    void giveBack(byte[] array, long mostBytes) {
        int bits = bitsFor(array.length);
        if (bits <= MOST_BITS && spareBytes + footprint(array) <= Math.min(MOST_SPARE_BYTES, mostBytes)) {
            spare.get(bits - LEAST_BITS).addFirst(array);
            spareBytes += footprint(array);
        }
    }

    /** Lets go of the longest unused quarter of each size, so that a burst's arrays do not stay for ever. */
    void trim() {
        for (ArrayDeque<byte[]> size : spare) {
            for (int left = Math.ceilDiv(size.size(), 4); left > 0; left--) {
                spareBytes -= footprint(size.removeLast());
            }
        }
    }

    /** The heap that it takes, which for a full entry is twice its length. */
    static long footprint(byte[] array) {
        return array.length + Footprint.padding(array.length);
    }

    private static int bitsFor(int bytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bytes, 1 << LEAST_BITS) - 1);
    }
}
