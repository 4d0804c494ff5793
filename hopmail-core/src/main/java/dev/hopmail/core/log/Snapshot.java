package dev.hopmail.core.log;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Versioned;
import java.util.List;
import java.util.Map;

/**
 * Describes a snapshot: the last entry that it covers, and the roll and the log's {@linkplain Digests digest} there.
 *
 * @param forgotten the reigns before those that its roll remembers, oldest first
 */
public record Snapshot(
        long index,
        long term,
        MembershipEntry roll,
        @Since(7) long digest,
        @Since(7) List<History.Reign> forgotten,
        @Since(7) DigestTrail trail) {
    public static final Codec<Snapshot> STORED = new Versioned<>(Snapshot.class);
    public static final Snapshot NONE = new Snapshot(0, 0, new MembershipEntry(List.of(), List.of(), Map.of()));

    public Snapshot(long index, long term, MembershipEntry roll) {
        this(index, term, roll, Digests.UNKNOWN, List.of(), DigestTrail.NONE);
    }

    /** Enough to tell which entry it ends with. */
    Snapshot inBrief() {
        return new Snapshot(index, term, NONE.roll(), digest, List.of(), DigestTrail.NONE);
    }

    Snapshot with(DigestTrail other) {
        return new Snapshot(index, term, roll, digest, forgotten, other);
    }

    /** As {@link Fingerprints#digestAt}, for an entry that it covers. */
    long digestAt(LogPosition entry) {
        boolean old = !forgotten.isEmpty()
                && entry.index() <= forgotten.getLast().end().index();
        History history = old ? roll.history().remembering(forgotten) : roll.history();
        return history.termAt(entry.index(), term) == entry.term() ? trail.digestAt(entry.index()) : Digests.UNKNOWN;
    }

    /** Whether it is known to have gone past that entry without it. */
    boolean passesBy(Landmark landmark) {
        LogPosition entry = landmark.position();
        return entry.index() < trail.through()
                && landmark.boot() != 0
                && (roll.history().lacks(landmark, new LogPosition(index, term), () -> forgotten)
                        || Digests.differ(digestAt(entry), landmark.digest()));
    }
}
