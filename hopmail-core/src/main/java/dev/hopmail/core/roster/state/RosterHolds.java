package dev.hopmail.core.roster.state;

import dev.hopmail.client.Hold;
import dev.hopmail.core.hold.HoldBook;
import dev.hopmail.core.hold.PastHolds;
import dev.hopmail.core.node.Invariant;
import java.util.List;
import java.util.stream.Stream;

/** The roster's book of holds, which every depot copies. */
public final class RosterHolds {
    private static final int REMEMBERED = 20_000;

    public final HoldBook book = new HoldBook(REMEMBERED);
    public final PastHolds past = new PastHolds();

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
        return new RosterRecord.HoldsChanged(changes + 1, placed, released, PastHolds.Image.NONE);
    }

    /** The record that takes the book past that version, which a depot or a command may have from a book that was lost. */
    public RosterRecord.HoldsChanged pass(long version) {
        return new RosterRecord.HoldsChanged(
                Math.max(changes + 1, version), List.of(), List.of(), PastHolds.Image.NONE);
    }

    /** {@code lastDepot} is as in {@link PastHolds.Past}. */
    void apply(RosterRecord.HoldsChanged change, int lastDepot) {
        Invariant.atMost("the book of holds never goes back", changes + 1, change.changes());
        changes = change.changes();
        for (String id : change.released()) {
            Hold ended = book.release(id);
            if (ended != null) {
                past.add(new PastHolds.Past(version(), ended, lastDepot));
            }
        }
        past.addAll(change.past());
        change.placed().forEach(book::add);
    }

    Stream<RosterRecord> asRecords() {
        return everChanged()
                ? Stream.of(new RosterRecord.HoldsChanged(
                        changes, book.active().all(), book.lastReleased(REMEMBERED), past.imageAfter(0)))
                : Stream.empty();
    }
}
