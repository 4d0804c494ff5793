package dev.hopmail.core.store;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Short-lived objects that long-lived ones refer to by number. Each goes into the next slot of a small, new chunk, since
 * storing into an old array would cost a memory fence. A chunk goes when its last object does.
 *
 * <pre>number = chunk, 5 bits of slot</pre>
 */
public final class Slab {
    public static final int NONE = -1;

    private static final int SLOT_BITS = 5;
    private static final int SLOTS = 1 << SLOT_BITS;
    private static final @Nullable Object[] GONE = {};

    private final IntArrayList freeChunks = new IntArrayList();
    private @Nullable Object[][] chunks = {};
    /** For each chunk, its slots that are in use or still to be used. */
    private int[] pending = {};

    private int next;

    public int put(Object item) {
        if (next % SLOTS == 0) {
            next = openChunk() << SLOT_BITS;
        }
        set(next, item);
        return next++;
    }

    private int openChunk() {
        if (freeChunks.isEmpty()) {
            int count = chunks.length;
            chunks = Arrays.copyOf(chunks, 2 * count + 4);
            pending = Arrays.copyOf(pending, chunks.length);
            for (int chunk = chunks.length - 1; chunk >= count; chunk--) {
                freeChunks.addInt(chunk);
            }
        }
        int chunk = freeChunks.popInt();
        chunks[chunk] = new Object[SLOTS];
        pending[chunk] = SLOTS;
        return chunk;
    }

    public Object get(int number) {
        return Objects.requireNonNull(chunks[number >> SLOT_BITS][number & (SLOTS - 1)]);
    }

    public void set(int number, Object item) {
        chunks[number >> SLOT_BITS][number & (SLOTS - 1)] = item;
    }

    /** Frees a slot, if it is one. Returns {@link #NONE}, for its holder to keep. */
    public int release(int number) {
        if (number != NONE) {
            int chunk = number >> SLOT_BITS;
            chunks[chunk][number & (SLOTS - 1)] = null;
            if (--pending[chunk] == 0) {
                chunks[chunk] = GONE;
                freeChunks.addInt(chunk);
            }
        }
        return NONE;
    }
}
