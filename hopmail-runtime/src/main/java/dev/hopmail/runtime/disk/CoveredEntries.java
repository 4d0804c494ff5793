package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.DiskFingerprints.Covered;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.runtime.disk.SegmentScan.Found;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the entries that led to a snapshot, in segments that have not been recycled. Only they can show that a shorter log forked from it. */
final class CoveredEntries {
    private final Map<Integer, List<Found>> written = new HashMap<>();

    /** Takes each record, in the order of their writing. */
    void note(Found found) {
        WalRecord record = found.record();
        if (record.kind() == WalRecord.Kind.DROP) {
            written.remove(record.group());
        } else if (record.kind() == WalRecord.Kind.ENTRY || record.kind() == WalRecord.Kind.ROLL) {
            written.computeIfAbsent(record.group(), _ -> new ArrayList<>()).add(found);
        }
    }

    /** Oldest first. */
    List<Covered> by(Snapshot snapshot, int group) {
        List<Covered> chain = new ArrayList<>();
        LogPosition wanted = new LogPosition(snapshot.index(), snapshot.term());
        for (Found found : written.getOrDefault(group, List.of()).reversed()) {
            WalRecord entry = found.record();
            if (entry.position().equals(wanted)) {
                chain.add(new Covered(entry.term(), found.checksum()));
                wanted = new LogPosition(entry.index() - 1, entry.other());
            }
        }
        return chain.reversed();
    }
}
