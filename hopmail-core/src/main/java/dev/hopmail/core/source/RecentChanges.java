package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.util.Arrays;

/**
 * The changes that an agent has had, and whose second report or repeat may still come to a process that does not know them.
 *
 * @param pairs of a {@link Change} and when it was taken, oldest first. That time's lowest 16 bits are replaced by its reporter's tag
 */
@Since(9)
public record RecentChanges(long[] pairs) {
    static final RecentChanges NONE = new RecentChanges(new long[0]);

    private static final long TAG_MASK = 0xFFFF;
    private static final int MOST = 512;
    /** A station may keep a second report for as long as a repeat. */
    private static final long KEPT_MICROS = 300_000_000;

    boolean mayHave(Sighting event, int tag) {
        for (int i = firstKept(event); event.change() != Change.NONE && i < pairs.length; i += 2) {
            // Under another boot its spool may be an old copy, or have lost its files.
            boolean mayRepeat =
                    event.atStart() && (pairs[i + 1] & TAG_MASK) != tag && Change.areAlike(pairs[i], event.change());
            if (mayRepeat || Change.mayBeOne(pairs[i], event.change())) {
                return true;
            }
        }
        return false;
    }

    boolean isFull() {
        return pairs.length == 2 * MOST;
    }

    RecentChanges with(Sighting event, long takenMicros, int tag) {
        if (event.change() == Change.NONE) {
            return this;
        }
        int from = Math.max(firstKept(event), pairs.length - 2 * (MOST - 1));
        long[] next = Arrays.copyOfRange(pairs, from, pairs.length + 2);
        next[next.length - 2] = event.change();
        next[next.length - 1] = (takenMicros & ~TAG_MASK) | tag;
        return new RecentChanges(next);
    }

    /** Time without a connection does not count, so only one that has lasted shows that old changes have had their copies. */
    private int firstKept(Sighting event) {
        int first = 0;
        while (!Change.isYoung(event.change())
                && first < pairs.length
                && pairs[first + 1] < event.takenMicros() - KEPT_MICROS) {
            first += 2;
        }
        return first;
    }
}
