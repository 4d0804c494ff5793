package dev.hopmail.core.source;

import java.util.Arrays;
import java.util.Optional;

/**
 * What a mark below level 8 has in place of {@link Omissions}: the stretches of a source in which records were left out, as
 * pairs of the saved positions around them. Past four, the oldest two become one, which then covers saved records too.
 */
public final class Holes {
    public static final long[] NONE = {};

    private static final int MOST_BOUNDS = 8;

    private Holes() {}

    public static long[] with(long[] holes, long below, long above) {
        if (above == below + 1) {
            return holes;
        }
        long[] next = Arrays.copyOf(holes, Math.min(holes.length + 2, MOST_BOUNDS));
        if (holes.length == MOST_BOUNDS) {
            System.arraycopy(holes, 3, next, 1, MOST_BOUNDS - 3);
        }
        next[next.length - 2] = below;
        next[next.length - 1] = above;
        return next;
    }

    static boolean mayBeMerged(long[] holes) {
        return holes.length == MOST_BOUNDS;
    }

    public static Optional<Fate> fateAt(long[] holes, long position) {
        for (int i = 0; i < holes.length; i += 2) {
            if (position > holes[i] && position < holes[i + 1]) {
                return Optional.of(i == 0 && mayBeMerged(holes) ? Fate.DOUBTFUL : Fate.REUSED);
            }
        }
        return Optional.empty();
    }
}
