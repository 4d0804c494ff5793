package dev.hopmail.core.mail;

import dev.hopmail.core.store.SpillFile;
import org.jspecify.annotations.Nullable;

/** Consecutive entries of one run, with the sums and marks that spare most questions a read. */
final class Stretch {
    /** The heap that one takes. */
    static final int FOOTPRINT = 96;

    /** {@link SpillFile#NONE} while it is {@link #held}. */
    int run;
    /** Its run, until that is spilled. */
    @Nullable
    Run held;

    // Positions in the run.
    int from;
    int until;
    /** Of its first entry, by the count of its {@link Stretches}. */
    long place;

    long firstSeq;
    long firstMicros;
    long lastSeq;
    /** At least the {@link StoredEntry#mark} of each entry. */
    long marks;

    int bytes;
    int footprint;
    int returnedFootprint;
    int notices;

    /** Of those entries of that run, whose place the caller fills in. */
    Stretch(Run entries, int from, int until) {
        this.until = until;
        startAt(entries, from);
        lastSeq = entries.entry(until - 1).seq();
        for (int index = from; index < until; index++) {
            StoredEntry entry = entries.entry(index);
            marks |= entry.mark();
            count(entry, 1);
        }
    }

    Stretch(Stretch other) {
        run = other.run;
        held = other.held;
        from = other.from;
        until = other.until;
        firstSeq = other.firstSeq;
        firstMicros = other.firstMicros;
        lastSeq = other.lastSeq;
        marks = other.marks;
        bytes = other.bytes;
        footprint = other.footprint;
        returnedFootprint = other.returnedFootprint;
        notices = other.notices;
    }

    /** Fewer than all. */
    void dropFirst(Run entries, int count) {
        for (int index = from; index < from + count; index++) {
            count(entries.entry(index), -1);
        }
        place += count;
        startAt(entries, from + count);
    }

    private void startAt(Run entries, int index) {
        from = index;
        firstSeq = entries.entry(index).seq();
        firstMicros = entries.entry(index).sentMicros();
    }

    private void count(StoredEntry entry, int sign) {
        bytes += sign * entry.bytes();
        notices += entry.isLetter() ? 0 : sign;
        footprint += sign * entry.footprint();
        returnedFootprint += entry.isReturned() ? sign * entry.footprint() : 0;
    }

    int size() {
        return until - from;
    }
}
