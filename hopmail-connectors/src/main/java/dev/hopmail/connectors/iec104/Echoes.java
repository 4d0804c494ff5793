package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Knows the second report of one change. A station may send each change without a time and then with one, or both as a command's
 * result and as a spontaneous event. It outlasts connections, since one may end between the two.
 */
final class Echoes {
    private static final int MOST_CHANGES = 16;
    private static final long WITHIN_NANOS = 30_000_000_000L;

    private static final class Change {
        final PointValue value;
        final int cause;
        /** That of the change or of its echo. */
        @Nullable
        Instant time;

        long nanos;

        Change(PointValue value, int cause, long nanos) {
            this.value = value;
            this.cause = cause;
            this.nanos = nanos;
            time = value.time();
        }

        boolean says(PointValue report) {
            return value.value() == report.value() && value.flaws().equals(report.flaws());
        }
    }

    /** By point, oldest first. */
    private final Map<String, Deque<Change>> changes = new HashMap<>();

    private long heardNanos;

    /** The time without a connection does not count. */
    void connected(long nanos) {
        changes.values().forEach(ofPoint -> ofPoint.forEach(change -> change.nanos += nanos - heardNanos));
        heardNanos = nanos;
    }

    void heard(long nanos) {
        heardNanos = nanos;
    }

    /** An interrogation or a cycle has shown another value, so the next report is a change. */
    void changedSilently(PointValue now) {
        Deque<Change> ofPoint = changes.get(now.point());
        if (ofPoint != null && !ofPoint.isEmpty() && !ofPoint.getLast().says(now)) {
            changes.remove(now.point());
        }
    }

    boolean isEcho(PointValue report, int cause, long nanos) {
        Deque<Change> ofPoint = changes.computeIfAbsent(report.point(), _ -> new ArrayDeque<>(2));
        ofPoint.removeIf(change -> nanos - change.nanos > WITHIN_NANOS);
        if (isTimedCopy(report, ofPoint) || (!ofPoint.isEmpty() && restates(report, cause, ofPoint.getLast()))) {
            return true;
        }
        if (report.time() != null) {
            // Copies come in order, so no earlier change will have one.
            ofPoint.clear();
        } else if (ofPoint.size() == MOST_CHANGES) {
            ofPoint.removeFirst();
        }
        ofPoint.add(new Change(report, cause, nanos));
        return false;
    }

    /** Such copies may wait behind later changes, and be repeated on a new connection. */
    private static boolean isTimedCopy(PointValue report, Deque<Change> ofPoint) {
        Instant time = report.time();
        if (time == null) {
            return false;
        }
        boolean repeated = false;
        for (Change change : ofPoint) {
            if (change.time == null && change.says(report)) {
                change.time = time;
                return true;
            }
            repeated |= change.value.time() == null && time.equals(change.time) && change.says(report);
        }
        return repeated;
    }

    private static boolean restates(PointValue report, int cause, Change last) {
        return last.says(report)
                && (report.time() == null
                        ? cause != last.cause || last.value.time() != null
                        : cause != last.cause && report.time().equals(last.time));
    }
}
