package dev.hopmail.core.client;

/**
 * How long one client's {@link Replay}s wait for their next records. Its caller may be fetching a page, or waiting for
 * these very receipts, so the wait grows with the records that it could save.
 */
final class ReplayLull {
    private static final long NANOS_A_RECORD = 20_000_000;

    private volatile long least = NANOS_A_RECORD;
    private volatile long most = 5_000_000_000L;
    private long held;

    /** From any thread. */
    void fix(long nanos) {
        least = nanos;
        most = nanos;
    }

    void count(int more) {
        held += more;
    }

    long nanos() {
        return Math.max(least, Math.min(most, held * NANOS_A_RECORD));
    }
}
