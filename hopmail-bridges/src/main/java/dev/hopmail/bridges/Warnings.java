package dev.hopmail.bridges;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each kind of warning at once, and then at most every five seconds with a count. From any thread. */
final class Warnings {
    private static final Logger LOG = LoggerFactory.getLogger(Warnings.class);
    private static final long GAP_NANOS = 5_000_000_000L;

    private static final class Kind {
        long loggedAt = System.nanoTime() - GAP_NANOS;
        long unlogged;
        String latest = "";
    }

    private final Map<String, Kind> kinds = new HashMap<>();

    static Throwable rootOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootOf(failure.getCause());
    }

    synchronized void add(String name, String text) {
        Kind kind = kinds.computeIfAbsent(name, _ -> new Kind());
        kind.unlogged++;
        kind.latest = text;
        logDue();
    }

    synchronized void logDue() {
        for (Kind kind : kinds.values()) {
            if (kind.unlogged > 0 && System.nanoTime() - kind.loggedAt >= GAP_NANOS) {
                LOG.warn(
                        "{}{}",
                        kind.latest,
                        kind.unlogged > 1 ? " (and " + (kind.unlogged - 1) + " more like it)" : "");
                kind.unlogged = 0;
                kind.loggedAt = System.nanoTime();
            }
        }
    }
}
