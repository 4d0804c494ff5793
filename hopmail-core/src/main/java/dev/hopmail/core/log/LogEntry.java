package dev.hopmail.core.log;

import dev.hopmail.core.codec.Slice;
import java.util.List;

/**
 * One place in the log.
 *
 * @param roll whether the data is a {@link MembershipEntry}, rather than the state machine's
 */
public record LogEntry(long term, boolean roll, Slice data) {
    private static final int OVERHEAD_BYTES = 32;

    public LogEntry(long term, boolean roll, byte[] data) {
        this(term, roll, Slice.of(data));
    }

    /** The same entry, with its data somewhere else. */
    LogEntry with(Slice sameData) {
        return new LogEntry(term, roll, sameData);
    }

    /** Roughly what it takes in a frame or a file. */
    public int bytes() {
        return data.length() + OVERHEAD_BYTES;
    }

    static long bytes(List<LogEntry> entries) {
        long bytes = 0;
        for (LogEntry entry : entries) {
            bytes += entry.bytes();
        }
        return bytes;
    }
}
