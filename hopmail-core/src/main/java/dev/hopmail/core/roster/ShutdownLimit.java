package dev.hopmail.core.roster;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Bounds how often a host drains itself, since each time changes every server's map. Only the leader counts. */
final class ShutdownLimit {
    private static final int MOST = 10;
    private static final long PERIOD_NANOS = 60_000_000_000L;

    /** When each host last drained itself. */
    private final Map<String, Deque<Long>> drains = new HashMap<>();

    /** Counts one drain, or refuses it. */
    void count(String host, long now) {
        Deque<Long> times = drains.computeIfAbsent(host, _ -> new ArrayDeque<>());
        times.removeIf(time -> now - time > PERIOD_NANOS);
        if (times.size() >= MOST) {
            throw new HopmailException(
                    Problem.CONFLICT, host + " has drained itself " + MOST + " times in a minute, which is the limit");
        }
        times.add(now);
    }
}
