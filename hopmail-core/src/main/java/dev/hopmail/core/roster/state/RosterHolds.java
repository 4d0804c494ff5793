package dev.hopmail.core.roster.state;

import dev.hopmail.client.Hold;
import dev.hopmail.core.hold.HoldBook;
import dev.hopmail.core.node.Invariant;
import java.util.List;
import java.util.stream.Stream;

/** The roster's book of holds, which every depot copies. */
public final class RosterHolds {
    private static final int REMEMBERED = 20_000;

    public final HoldBook book = new HoldBook(REMEMBERED);

    private long changes;

    /** It rises with each change, and is never 0. */
    public long version() {
        return changes + 1;
    }

    public boolean everChanged() {
        return changes > 0;
    }

    /** The record of that change. */
    public RosterRecord.HoldsChanged next(List<Hold> placed, List<String> released) {
        return new RosterRecord.HoldsChanged(changes + 1, placed, released);
    }

    void apply(RosterRecord.HoldsChanged change) {
        Invariant.atMost("the book of holds never goes back", changes + 1, change.changes());
        changes = change.changes();
        change.released().forEach(book::release);
        change.placed().forEach(book::add);
    }

    Stream<RosterRecord> asRecords() {
        return everChanged()
                ? Stream.of(new RosterRecord.HoldsChanged(changes, book.active().all(), book.lastReleased(REMEMBERED)))
                : Stream.empty();
    }
}
