package dev.hopmail.connectors.iec104;

import dev.hopmail.api.PointValue;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Knows the second report of one change. A station may send each change without a time and then with one, or both as a command's
 * result and as a spontaneous event. It outlasts connections, since one may end between the two. A report is
 * left out in silence only if it says what the point's last change said. Any other may be a change itself.
 */
final class Echoes {
    private static final int MOST_CHANGES = 16;
    private static final int MOST_LEFT_OUT = 16_384;
    private static final long WITHIN_NANOS = 30_000_000_000L;

    enum Verdict {
        NEW,
        ECHO,
        /** An echo and a new change would be the same. */
        DOUBTFUL
    }

    private static final class Change {
        final PointValue value;
        final boolean tagged;
        final int cause;
        /** That of the change or of its echo. */
        @Nullable
        Instant time;

        long nanos;
        boolean copied;
        boolean restated;
        /** A report that was withheld may have been a later change. */
        boolean mayBeUndone;
        /** It is old, and kept only for a copy that a long backlog has held up. */
        boolean overdue;

        Change(PointValue value, boolean tagged, int cause, long nanos) {
            this.value = value;
            this.tagged = tagged;
            this.cause = cause;
            this.nanos = nanos;
            time = value.time();
        }

        Verdict secondReport() {
            return mayBeUndone || overdue ? Verdict.DOUBTFUL : Verdict.ECHO;
        }

        boolean awaitsCopy() {
            return !tagged && !copied && cause == Asdu.SPONTANEOUS;
        }

        boolean says(PointValue report) {
            return Events.sayTheSame(value, report);
        }
    }

    private final OwedCopies owed = new OwedCopies();

    /** By point, oldest first. */
    private final Map<String, Deque<Change>> changes = new HashMap<>();

    /** Reports that no spool has seen, and that the station may repeat. Each has the count of {@link #beats} when it last came. */
    private final SequencedMap<PointValue, Long> leftOut = new LinkedHashMap<>();
    /** Those of them that came on an earlier connection. */
    private final Set<PointValue> repeatable = new HashSet<>();

    private long beats;
    private long connectedAtBeat;
    private long heardNanos;

    /** The time without a connection does not count. */
    void connected(long nanos) {
        changes.values().forEach(ofPoint -> ofPoint.forEach(change -> change.nanos += nanos - heardNanos));
        owed.postpone(nanos - heardNanos);
        heardNanos = nanos;
        connectedAtBeat = beats;
        leftOut.replaceAll((_, _) -> beats);
        repeatable.addAll(leftOut.keySet());
    }

    /** The station will repeat nothing from before the last call. */
    void stillUp() {
        leftOut.values().removeIf(beat -> beat < beats);
        if (beats > connectedAtBeat) {
            repeatable.clear();
        }
        beats++;
    }

    void heard(long nanos) {
        heardNanos = nanos;
    }

    /** An interrogation or a cycle has shown another value, so the next report may be a change. */
    void changedSilently(PointValue now) {
        Deque<Change> ofPoint = changes.get(now.point());
        if (ofPoint != null && !ofPoint.isEmpty() && !ofPoint.getLast().says(now)) {
            ofPoint.forEach(change -> change.mayBeUndone = true);
        }
    }

    /** {@code tagged} is whether the report's type has a time, even one that is marked invalid. */
    Verdict judge(PointValue report, boolean tagged, int cause, long nanos) {
        Deque<Change> ofPoint = changes.computeIfAbsent(report.point(), _ -> new ArrayDeque<>(2));
        ofPoint.forEach(change -> change.overdue = nanos - change.nanos > WITHIN_NANOS);
        ofPoint.removeIf(change -> change.overdue && !change.awaitsCopy());
        Verdict verdict = tagged ? asTimedCopy(report, cause, ofPoint) : Verdict.NEW;
        if (verdict == Verdict.NEW && !ofPoint.isEmpty() && !ofPoint.getLast().overdue) {
            verdict = asRestatement(report, tagged, cause, ofPoint.getLast());
        }
        if (verdict == Verdict.NEW && repeatable.contains(report)) {
            verdict = Verdict.DOUBTFUL;
        }
        if (verdict == Verdict.NEW && tagged && cause == Asdu.SPONTANEOUS && owed.settle(report, nanos)) {
            ofPoint.forEach(change -> change.mayBeUndone = true);
            verdict = Verdict.DOUBTFUL;
        }
        if (verdict != Verdict.NEW) {
            leftOut.putLast(report, beats);
            if (leftOut.size() > MOST_LEFT_OUT) {
                repeatable.remove(leftOut.pollFirstEntry().getKey());
            }
            return verdict;
        }
        if (tagged) {
            // Copies come in order, so no earlier change will have one.
            ofPoint.clear();
        } else if (ofPoint.size() == MOST_CHANGES) {
            Change dropped = ofPoint.removeFirst();
            if (dropped.awaitsCopy()) {
                owed.add(dropped.value, nanos);
            }
        }
        ofPoint.add(new Change(report, tagged, cause, nanos));
        return Verdict.NEW;
    }

    /** The standard lets the copy of a spontaneous change wait behind later changes. It may be repeated on a new connection. */
    private static Verdict asTimedCopy(PointValue report, int cause, Deque<Change> ofPoint) {
        Verdict asRepeat = Verdict.NEW;
        // The newest first, or one copy that never came would put each later one in doubt.
        for (Change change : ofPoint.reversed()) {
            if (change.tagged || !change.says(report)) {
                continue;
            }
            boolean last = change == ofPoint.getLast() && !change.overdue;
            if (!change.copied && (last || (cause == Asdu.SPONTANEOUS && change.cause == cause))) {
                change.copied = true;
                change.time = report.time();
                if (!last) {
                    ofPoint.forEach(each -> each.mayBeUndone = true);
                }
                return change.secondReport();
            } else if (change.time != null && change.time.equals(report.time())) {
                asRepeat = change.secondReport();
            }
        }
        return asRepeat;
    }

    private static Verdict asRestatement(PointValue report, boolean tagged, int cause, Change last) {
        boolean inOtherForm = tagged
                ? cause != last.cause && Objects.equals(report.time(), last.time)
                : cause != last.cause || last.tagged;
        if (!inOtherForm || !last.says(report)) {
            return Verdict.NEW;
        }
        boolean again = last.restated && report.time() == null;
        last.restated = true;
        return again ? Verdict.DOUBTFUL : last.secondReport();
    }
}
