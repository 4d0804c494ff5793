package dev.hopmail.runtime.disk;

import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a quiet member's entries again at the end of the shared log, where they no longer keep a segment each. An entry
 * replaces all that follow it, so the writer must put them all in one batch, with none of the member's between.
 */
final class LogMove {
    static final int MOST_BYTES = 16 << 20;
    private static final int MOST_ENTRIES = 50_000;

    private final EntryIndex index;
    private final WalReader reader;
    private final int group;
    private final Snapshot after;
    private final List<WalRecord> records = new ArrayList<>();
    private final Map<WalPosition, LogEntry> read = new HashMap<>();

    LogMove(WalReader reader, int group, EntryIndex index, Snapshot after) {
        this.reader = reader;
        this.group = group;
        this.index = index;
        this.after = after;
    }

    /**
     * The records of all its entries that are written so far, or none if some have gone. A second call reads only those that
     * are new, so that another thread can spare the writer the wait.
     */
    List<WalRecord> records() throws IOException {
        List<WalPosition> places = index.findAll(after.index() + 1, MOST_ENTRIES);
        records.clear();
        long previousTerm = after.term();
        for (int i = 0; i < places.size(); i++) {
            if (!read.containsKey(places.get(i))) {
                List<LogEntry> entries = reader.read(places.subList(i, places.size()));
                for (int j = 0; j < entries.size(); j++) {
                    read.put(places.get(i + j), entries.get(j));
                }
            }
            LogEntry entry = read.get(places.get(i));
            if (entry == null) {
                return List.of();
            }
            records.add(WalRecord.of(group, after.index() + 1 + i, previousTerm, entry));
            previousTerm = entry.term();
        }
        return records;
    }

    /** The last call's records are durable, end to end from there. */
    void written(Segment segment, long from) {
        List<WalPosition> places = new ArrayList<>();
        long offset = from;
        for (WalRecord record : records) {
            places.add(new WalPosition(segment.number(), offset, record.bytes()));
            offset += record.bytes();
        }
        index.move(after.index() + 1, places);
    }
}
