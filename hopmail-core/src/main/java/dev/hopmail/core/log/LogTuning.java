package dev.hopmail.core.log;

/**
 * The log's timeouts and sizes. No promise rests on any of them.
 *
 * @param silenceMillis the least silence after which a leader is given up; it outlasts two TCP retransmissions
 * @param frameBytes about how much is sent, read or applied in one go
 * @param windowBytes how much a follower may at first have been sent and not yet synced; it widens while that holds it back
 * @param cacheBytes how much of the synced log stays in memory for whoever lags
 */
public record LogTuning(int heartbeatMillis, int silenceMillis, int frameBytes, int windowBytes, int cacheBytes) {
    public static final LogTuning DEFAULT = new LogTuning(100, 650, 512 << 10, 4 << 20, 16 << 20);

    int tickMillis() {
        return Math.max(1, heartbeatMillis / 4);
    }

    /** As rare as can be without a follower taking the gap for a pause, which would make it more patient. */
    int idleHeartbeatMillis() {
        return 2 * heartbeatMillis - tickMillis();
    }

    /** How long a member stands by a leader that it has heard, or a candidate that it has voted for. */
    int loyaltyMillis() {
        return silenceMillis * 2 / 3;
    }
}
