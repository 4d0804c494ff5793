package dev.hopmail.core.log;

/**
 * One place in the log.
 *
 * @param roll whether the data is a {@link MembershipEntry}, rather than the state machine's
 */
public record LogEntry(long term, boolean roll, byte[] data) {
    private static final int OVERHEAD_BYTES = 32;

    /** Roughly what it takes in a frame or a file. */
    public int bytes() {
        return data.length + OVERHEAD_BYTES;
    }
}
