package dev.hopmail.core.log;

import java.util.List;
import java.util.OptionalInt;

/** Those of a log that no member runs on. */
public final class DiskFingerprints implements Fingerprints {
    /** An entry that is still on the disk, though its snapshot covers it. */
    public record Covered(long term, int checksum) {}

    /** The index of the entry before the first that has a checksum. The arrays start there. */
    private final long base;

    private final Snapshot snapshot;
    private final long[] terms;
    private final int[] checksums;
    private final long[] digests;

    /** {@code covered} are consecutive, and end with the snapshot's last entry. */
    public DiskFingerprints(Storage.Recovered disk, List<Covered> covered) {
        int size = 1 + covered.size() + disk.entries().size();
        base = disk.snapshot().index() - covered.size();
        snapshot = disk.snapshot();
        terms = new long[size];
        checksums = new int[size];
        digests = new long[size];
        int at = 0;
        for (Covered entry : covered) {
            terms[++at] = entry.term();
            checksums[at] = entry.checksum();
        }
        terms[at] = disk.snapshot().term();
        digests[at] = disk.snapshot().digest();
        for (int i = 0; i < disk.entries().size(); i++) {
            terms[++at] = disk.entries().get(i).term();
            checksums[at] = disk.checksums().get(i);
            digests[at] = Digests.after(digests[at - 1], base + at, terms[at] != terms[at - 1], checksums[at]);
        }
    }

    private boolean has(LogPosition entry) {
        long at = entry.index() - base;
        return at >= 0 && at < terms.length && terms[(int) at] == entry.term();
    }

    @Override
    public long digestAt(LogPosition entry) {
        if (entry.index() < snapshot.index()) {
            return snapshot.digestAt(entry);
        }
        return has(entry) ? digests[(int) (entry.index() - base)] : Digests.UNKNOWN;
    }

    @Override
    public OptionalInt checksumAt(LogPosition entry) {
        return entry.index() > base && has(entry)
                ? OptionalInt.of(checksums[(int) (entry.index() - base)])
                : OptionalInt.empty();
    }
}
