package dev.hopmail.core.roster;

import dev.hopmail.core.roster.protocol.SupervisorRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Counts what each host says of itself to one leader, so that a late copy cannot replace what it has said since. Nothing
 * is stored, since a host that is running can safely say the same to the next leader.
 */
final class HostReports {
    private record Key(String host, Class<?> kind) {}

    private final long first;
    private final Map<Key, Long> counts = new HashMap<>();
    private final Set<String> saidStopping = new HashSet<>();

    /** {@code first} is drawn at random, so that no other leader's count fits. */
    HostReports(long first) {
        this.first = first;
    }

    long count(String host, SupervisorRequest.Report report) {
        return counts.getOrDefault(new Key(host, report.getClass()), first);
    }

    /** Counts the report if it follows the host's last of its kind, and says whether it does. */
    boolean admit(String host, SupervisorRequest.Report report) {
        if (report.after() != count(host, report)) {
            return false;
        }
        counts.put(new Key(host, report.getClass()), report.after() + 1);
        if (report instanceof SupervisorRequest.Stopping stopping && stopping.stopping()) {
            saidStopping.add(host);
        }
        return true;
    }

    /** False only if no request to drain that host for its shutdown can still wait to be decided. */
    boolean maybeStopping(String host) {
        return saidStopping.contains(host);
    }
}
