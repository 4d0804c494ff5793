package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.util.Arrays;
import java.util.Optional;

/**
 * Where an epoch has passed records without saving them: its counter jumped, a record was given up, or a restore lost some.
 *
 * @param bounds for each gap the saved positions around it, in rising order
 * @param doubted empty, or the saved positions around all the gaps that are no longer kept
 */
@Since(8)
public record Omissions(long[] bounds, long[] doubted) {
    static final Omissions NONE = new Omissions(Holes.NONE, Holes.NONE);

    /** From a mark below level 8, whose first hole may be several. */
    static Omissions of(long[] holes) {
        Omissions all = new Omissions(holes, Holes.NONE);
        return Holes.mayBeMerged(holes) ? all.withoutOldest(1) : all;
    }

    int size() {
        return bounds.length / 2;
    }

    Omissions with(long below, long above) {
        if (above == below + 1) {
            return this;
        }
        long[] next = Arrays.copyOf(bounds, bounds.length + 2);
        next[bounds.length] = below;
        next[bounds.length + 1] = above;
        return new Omissions(next, doubted);
    }

    Omissions withoutOldest(int gaps) {
        long from = doubted.length == 0 ? bounds[0] : doubted[0];
        return new Omissions(
                Arrays.copyOfRange(bounds, 2 * gaps, bounds.length), new long[] {from, bounds[2 * gaps - 1]});
    }

    /** How many positions were passed just below that saved one. */
    long justBelow(long position) {
        int at = Arrays.binarySearch(bounds, position);
        // The end of one gap may also begin the next.
        int end = at % 2 == 0 && at > 0 && bounds[at - 1] == position ? at - 1 : at;
        return end % 2 == 1 ? position - bounds[end - 1] - 1 : 0;
    }

    /** The fate of a record that was or may have been left out. */
    Optional<Fate> fateAt(long position) {
        if (isInside(doubted, position)) {
            return Optional.of(Fate.DOUBTFUL);
        }
        return isInside(bounds, position) ? Optional.of(Fate.REUSED) : Optional.empty();
    }

    private static boolean isInside(long[] pairs, long position) {
        int at = Arrays.binarySearch(pairs, position);
        return at < 0 && (-at - 1) % 2 == 1;
    }

    long bytes() {
        return (long) Long.BYTES * (bounds.length + doubted.length);
    }
}
