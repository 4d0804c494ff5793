package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.util.Arrays;

/**
 * The changes that an agent has had, and whose second report or repeat may still come to a process that does not know them.
 *
 * @param pairs of a {@link Change} and when it was taken, oldest first. That time's lowest 16 bits are replaced by its reporter's tag,
 *     and the next says whether it is {@link #OPEN}
 */
@Since(9)
public record RecentChanges(long[] pairs) {
    static final RecentChanges NONE = new RecentChanges(new long[0]);

    private static final long TAG_MASK = 0xFFFF;
    /** It was withheld because another host brings the events without a time, and no other has delivered anything since. */
    private static final long OPEN = 0x1_0000;

    private static final int MOST = 512;
    /** A station may keep a second report for as long as a repeat. */
    private static final long KEPT_MICROS = 300_000_000;

    /** @param leads whether its host brought the last event without a time */
    boolean mayHave(Sighting event, int tag, boolean leads) {
        for (int i = firstKept(event); event.change() != Change.NONE && i < pairs.length; i += 2) {
            // Under another boot its spool may be an old copy, or have lost its files.
            boolean mayRepeat =
                    event.atStart() && (pairs[i + 1] & TAG_MASK) != tag && Change.areAlike(pairs[i], event.change());
            boolean firstCopy = leads && (pairs[i + 1] & OPEN) != 0;
            if ((mayRepeat && !firstCopy) || Change.mayBeOne(pairs[i], event.change())) {
                return true;
            }
        }
        return false;
    }

    boolean isFull() {
        return pairs.length == 2 * MOST;
    }

    RecentChanges with(Sighting event, long takenMicros, int tag, boolean open) {
        if (event.change() == Change.NONE) {
            return this;
        }
        int from = Math.max(firstKept(event), pairs.length - 2 * (MOST - 1));
        long[] next = Arrays.copyOfRange(pairs, from, pairs.length + 2);
        next[next.length - 2] = event.change();
        next[next.length - 1] = (takenMicros & ~(TAG_MASK | OPEN)) | (open ? OPEN : 0) | tag;
        return new RecentChanges(next);
    }

    /** Once a later event has been delivered, the copy of a withheld one would be out of order. */
    RecentChanges closed() {
        long[] next = pairs.clone();
        for (int i = 1; i < next.length; i += 2) {
            next[i] &= ~OPEN;
        }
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
