package dev.hopmail.core.source;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import java.util.Optional;

/**
 * Which positions a source has saved, as far back as fits. It holds the saved positions around each step of more than one,
 * newest first, and each as its distance from the one before. So a counter that leaves nothing out takes one step.
 */
public final class Stretches {
    public static final byte[] NONE = {};

    private static final int ENOUGH_BYTES = 256;

    private Stretches() {}

    /** {@code below} is {@link SourceMark#NONE} for a source's first record, which begins the first stretch. */
    public static byte[] with(byte[] stretches, long below, long above) {
        if (above == below + 1 && stretches.length > 0) {
            return stretches;
        }
        Out next = new Out(stretches.length + 4 * Long.BYTES);
        next.writeLong(above);
        next.writeLong(above - below);
        In older = new In(stretches);
        for (boolean newest = true; older.hasMore() && next.size() < ENOUGH_BYTES; newest = false) {
            next.writeLong(newest ? below - older.readLong() : older.readLong());
            next.writeLong(older.readLong());
        }
        return next.toBytes();
    }

    /** The fate of a record that was or may have been left out, at a position up to the last. {@code beyond} decides past their reach. */
    public static Optional<Fate> ofLeftOut(byte[] stretches, long position, Optional<Fate> beyond) {
        In steps = new In(stretches);
        long below = 0;
        for (boolean newest = true; steps.hasMore(); newest = false) {
            long above = newest ? steps.readLong() : below - steps.readLong();
            below = above - steps.readLong();
            if (position >= below) {
                return position > below && position < above ? Optional.of(Fate.REUSED) : Optional.empty();
            }
        }
        return beyond;
    }
}
