package dev.hopmail.core.log;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The log's newest entries, in a ring. What it gives out is valid until that entry is dropped. */
final class EntryCache {
    private @Nullable LogEntry[] ring = new LogEntry[64];
    private final EntryArrays arrays = new EntryArrays();
    private long first;
    private long end;
    private long bytes;

    EntryCache(long nextIndex) {
        first = nextIndex;
        end = nextIndex;
    }

    long firstIndex() {
        return first;
    }

    long bytes() {
        return bytes;
    }

    LogEntry get(long index) {
        return Objects.requireNonNull(ring[slot(index, ring)]);
    }

    /** Gives its own copy. */
    LogEntry add(LogEntry borrowed) {
        LogEntry entry =
                borrowed.with(borrowed.data().copyTo(arrays.take(borrowed.data().length()), 0));
        if (end - first == ring.length) {
            @Nullable LogEntry[] larger = new LogEntry[ring.length * 2];
            for (long index = first; index < end; index++) {
                larger[slot(index, larger)] = get(index);
            }
            ring = larger;
        }
        ring[slot(end++, ring)] = entry;
        bytes += footprint(entry);
        return entry;
    }

    /** Its bytes will be overwritten, so it must have been synced: until then the disk's thread may read them. */
    void dropFirst(long spareBytes) {
        arrays.giveBack(get(first).data().array(), spareBytes);
        drop(first++);
    }

    void trim() {
        arrays.trim();
    }

    /** Drops the entries from that index on, so that the next one added has it. */
    void truncate(long index) {
        while (end > Math.max(first, index)) {
            drop(--end);
        }
        first = Math.min(first, index);
        end = index;
    }

    private void drop(long index) {
        bytes -= footprint(get(index));
        ring[slot(index, ring)] = null;
    }

    private static long footprint(LogEntry entry) {
        return entry.bytes()
                + EntryArrays.footprint(entry.data().array())
                - entry.data().length();
    }

    private static int slot(long index, @Nullable LogEntry[] ring) {
        return (int) index & (ring.length - 1);
    }
}
