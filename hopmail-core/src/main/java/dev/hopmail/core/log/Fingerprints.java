package dev.hopmail.core.log;

import java.util.List;
import java.util.OptionalInt;

/** What tells a log's entries from others of the same index and term, as a leader that is put back with its memory writes them. */
public interface Fingerprints {
    Fingerprints NONE = _ -> Digests.UNKNOWN;

    /** The log's {@linkplain Digests digest} through that entry, or 0 if it cannot tell or has no such entry. It may block. */
    long digestAt(LogPosition entry);

    /** That entry's {@link LogEntry#checksum}, which may be known where no digest is. */
    default OptionalInt checksumAt(LogPosition entry) {
        return OptionalInt.empty();
    }

    /** Whether the log is known to have come to that mark's index and term by other entries. */
    default boolean differFrom(Pedigree.Mark mark) {
        return Digests.differ(digestAt(mark.position()), mark.digest());
    }

    /** Whether the log is known to have come to that entry by others than those with these checksums, of which none begins a term. */
    default boolean differFrom(List<Integer> checksums, LogPosition through) {
        long index = through.index() - checksums.size();
        long digest = digestAt(new LogPosition(index, through.term()));
        for (int checksum : checksums) {
            digest = Digests.after(digest, ++index, false, checksum);
        }
        return Digests.differ(digestAt(through), digest);
    }

    /** Whether the two logs are known to differ in the term of that entry, up to it. */
    default boolean differFrom(Fingerprints other, LogPosition through) {
        long own = digestAt(through);
        long theirs = other.digestAt(through);
        if (Digests.differ(own, theirs)) {
            return true;
        } else if (Digests.field(own, 0) != Digests.UNKNOWN && Digests.field(theirs, 0) != Digests.UNKNOWN) {
            return false;
        }
        for (long index = through.index(); ; index--) {
            LogPosition entry = new LogPosition(index, through.term());
            OptionalInt one = checksumAt(entry);
            OptionalInt another = other.checksumAt(entry);
            if (one.isEmpty() || another.isEmpty()) {
                return false;
            } else if (!one.equals(another)) {
                return true;
            }
        }
    }
}
