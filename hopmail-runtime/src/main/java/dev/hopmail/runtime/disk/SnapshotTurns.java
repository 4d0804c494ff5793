package dev.hopmail.runtime.disk;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Lets a server's members take their own snapshots one at a time, which spreads out the cost. Whoever holds the oldest
 * part of the log in place goes first, as long as it keeps asking.
 */
final class SnapshotTurns {
    private record Request(long oldestSegment, long atNanos) {}

    private static final long REMEMBERED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Map<Integer, Request> requests = new HashMap<>();
    private boolean taken;

    synchronized boolean claim(int group, long oldestSegment) {
        long now = System.nanoTime();
        requests.put(group, new Request(oldestSegment, now));
        if (taken) {
            return false;
        }
        requests.values().removeIf(request -> now - request.atNanos() > REMEMBERED_NANOS);
        taken = requests.values().stream().allMatch(request -> request.oldestSegment() >= oldestSegment);
        if (taken) {
            requests.remove(group);
        }
        return taken;
    }

    synchronized void release() {
        taken = false;
    }
}
