package dev.hopmail.core.call;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Pedigree;
import java.util.List;

/** Answers to a {@link BackupRequest}. */
public sealed interface BackupAnswer extends Answer {
    /** The entry at that index has that cut number, and committed after the request came. For {@code founding} see {@code ReplicatedLog}. */
    @Tag(100)
    record Raised(
            long cut, long index, long founding, @Since(7) Pedigree pedigree) implements BackupAnswer {}

    /** What a member has: a snapshot, unless its index is 0, and the committed entries from there on. */
    @Tag(101)
    record Extent(LogPosition snapshot, long commitIndex, boolean leading) implements BackupAnswer {}

    /** As {@code Storage.Piece}. */
    @Tag(102)
    record Chunks(List<byte[]> chunks, long next) implements BackupAnswer {}

    /** Consecutive committed entries, perhaps none, with an empty one in place of each roll. They end at {@code last}. */
    @Tag(103)
    record Entries(List<byte[]> entries, LogPosition last, Extent extent) implements BackupAnswer {}

    /** The member no longer has what was asked for. */
    @Tag(104)
    record Gone() implements BackupAnswer {}

    /**
     * A frozen member's log.
     *
     * @param freeze the same for as long as it stays frozen
     * @param whole false if it knows that it has lost something
     */
    @Tag(109)
    record Frozen(
            long freeze,
            LogPosition snapshot,
            LogPosition end,
            List<String> voters,
            boolean whole,
            @Since(7) Pedigree pedigree)
            implements BackupAnswer {}

    /** As {@code Fingerprints.digestAt}. The member has none before the index {@code oldest}. */
    @Since(7)
    @Tag(106)
    record Digest(long value, long oldest) implements BackupAnswer {}
}
