package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.util.HashMap;
import java.util.Map;

/** Bounds how often a host drains itself, since each time sends a new map to every server. Only the leader counts. */
final class ShutdownLimit {
    private static final int MOST = 10;
    private static final long PERIOD_NANOS = 60_000_000_000L;

    private final Map<String, Integer> counts = new HashMap<>();
    private long sinceNanos;

    /** Counts one drain, or refuses it. */
    void count(String host, long now) {
        if (counts.isEmpty() || now - sinceNanos > PERIOD_NANOS) {
            counts.clear();
            sinceNanos = now;
        }
        if (counts.merge(host, 1, Integer::sum) > MOST) {
            throw new HopmailException(
                    Problem.CONFLICT, host + " has drained itself " + MOST + " times in a minute, which is the limit");
        }
    }
}
