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
        @Since(7) List<History.Reign> forgotten) {
    public static final Codec<Snapshot> STORED = new Versioned<>(Snapshot.class);
    public static final Snapshot NONE = new Snapshot(0, 0, new MembershipEntry(List.of(), List.of(), Map.of()));

    public Snapshot(long index, long term, MembershipEntry roll) {
        this(index, term, roll, Digests.UNKNOWN, List.of());
    }

    /** Enough to tell which entry it ends with. */
    Snapshot inBrief() {
        return new Snapshot(index, term, NONE.roll(), digest, List.of());
    }
}
