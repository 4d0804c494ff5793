package dev.hopmail.core.log;

import dev.hopmail.core.codec.Slice;
import java.util.List;
import java.util.zip.CRC32C;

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

    /** The CRC-32C of its data. */
    public int checksum() {
        CRC32C crc = new CRC32C();
        crc.update(data.array(), data.from(), data.length());
        return (int) crc.getValue();
    }

    static long bytes(List<LogEntry> entries) {
        long bytes = 0;
        for (LogEntry entry : entries) {
            bytes += entry.bytes();
        }
        return bytes;
    }
}
