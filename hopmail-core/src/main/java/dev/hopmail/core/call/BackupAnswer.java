package dev.hopmail.core.call;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.log.DigestTrail;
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

    /** As {@code Storage.Piece}. The last has a trail that reaches at least as far as the snapshot. */
    @Tag(102)
    record Chunks(List<byte[]> chunks, long next, @Since(7) DigestTrail trail) implements BackupAnswer {}

    /** Consecutive committed entries, perhaps none, with an empty one in place of each roll. They end at {@code last}, and lie between those digests. */
    @Tag(103)
    record Entries(
            List<byte[]> entries,
            LogPosition last,
            Extent extent,
            @Since(7) long digestBefore,
            @Since(7) long digest) implements BackupAnswer {}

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

    /** As {@code Fingerprints.digestAt}. */
    @Since(7)
    @Tag(106)
    record Digest(long value) implements BackupAnswer {}
}
