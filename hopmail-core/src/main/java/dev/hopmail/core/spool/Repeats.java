package dev.hopmail.core.spool;

import dev.hopmail.core.spool.SpooledEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Knows a device's repeats by their place. It repeats the end of what it has sent, though urgent new events may come first.
 * So a connection's first events are all matched against the tail as it was when the connection began. From its first newer
 * event on, that is only as much of the tail as the device can repeat. Events without a
 * time have a tail of their own, since a match proves nothing of them. See journal/repeats.md.
 */
final class Repeats {
    /** A station with the usual window repeats up to 264 events. */
    static final int LEAST_KEPT = 1_024;

    enum Verdict {
        NEW,
        /** So are those before it that were {@link #UNFINISHED}. */
        REPEAT,
        /** It is a repeat if the rest of the tail follows. */
        UNFINISHED,
        /** A repeat and a new event would be the same. */
        DOUBTFUL
    }

    /** The part of a tail that a connection may still repeat. */
    private static final class Run {
        long from;
        long next;
        long end;

        void begin(Tail tail) {
            from = 0;
            next = 0;
            end = tail.end();
        }

        void narrowTo(int last) {
            from = Math.max(from, end - last);
        }

        long findNext(Tail tail, long digest) {
            return tail.find(digest, Math.max(from, next), end);
        }
    }

    final Tail timed = new Tail();
    final Tail untimed = new Tail();
    /** Events that the spool has refused, and after which it has kept others. Their repeats would come out of order. */
    final Tail passed = new Tail();
    /** The device's time of the last event in {@link #timed}. */
    long lastMicros;

    int kept = LEAST_KEPT;

    private final Run timedRun = new Run();
    private final Run untimedRun = new Run();
    private @Nullable DeviceConnection line;
    private int mostRepeats;
    private long newerThanMicros;
    /** The device has had the acknowledgments of all before that place of {@link #timed}. */
    private long forgottenBefore;

    private long timedHeardThrough;
    /** Whether the connection has brought an event that is neither in the tail nor newer, as one that a full disk has lost. */
    private boolean strayed;

    private boolean withheld;
    /** The end of {@link #untimed} at the last sign of life. */
    private long heardThrough;

    /** Events of {@link #refusedOn} that the spool has refused since it last kept one. */
    private final List<Long> refused = new ArrayList<>();

    private @Nullable DeviceConnection refusedOn;
    private boolean passedAny;
    private long passedHeardThrough;
    /** The ends of the tails as earlier processes left them, and the time of their last event that had one. */
    private long inheritedTimed;

    private long inheritedUntimed;
    private long inheritedMicros;

    /** It has all that earlier processes left. */
    void loaded() {
        inheritedTimed = timed.end();
        inheritedUntimed = untimed.end();
        inheritedMicros = lastMicros;
    }

    boolean isOn(DeviceConnection given) {
        return line == given;
    }

    void begin(DeviceConnection next) {
        line = next;
        kept = Math.max(LEAST_KEPT, next.mostRepeats);
        mostRepeats = next.mostRepeats;
        timedRun.begin(timed);
        untimedRun.begin(untimed);
        newerThanMicros = lastMicros;
        strayed = false;
        timedHeardThrough = 0;
        heardThrough = 0;
        passedHeardThrough = 0;
    }

    /** That event of that connection is lost. */
    void refused(SpooledEvent event, DeviceConnection by) {
        if (refusedOn != by) {
            refused.clear();
            refusedOn = by;
        }
        // The device can repeat only the last.
        if (refused.size() == 2 * kept) {
            refused.subList(0, kept).clear();
        }
        refused.add(event.digest());
    }

    /** A new event of the present connection is about to be written. */
    void passRefused() {
        if (refusedOn == line && !refused.isEmpty()) {
            refused.forEach(passed::add);
            passed.synced();
            passed.dropBefore(passed.end() - kept);
            passedAny = true;
        }
        refused.clear();
    }

    /** Whether {@link #passed} has grown since the last call. */
    boolean takePassed() {
        boolean any = passedAny;
        passedAny = false;
        return any;
    }

    /**
     * Whether an earlier process may have kept that change in its other form, with or without a time. Its connector has forgotten
     * that.
     *
     * @param digestAt gives the change's digest if it had that time, or none for 0
     */
    boolean mayBeSecondReport(SpooledEvent event, LongUnaryOperator digestAt) {
        if (event.kind().isUntimed()) {
            return forgottenBefore < inheritedTimed
                    && timed.find(digestAt.applyAsLong(inheritedMicros), 0, inheritedTimed) != Tail.NOWHERE;
        }
        return untimed.hasAnyBefore(inheritedUntimed)
                && untimed.find(digestAt.applyAsLong(0), 0, inheritedUntimed) != Tail.NOWHERE;
    }

    Verdict judge(SpooledEvent event) {
        Verdict verdict = judgeByTail(event);
        return verdict == Verdict.NEW && event.kind().isEarly() && passed.end() > 0 && passed.has(event.digest())
                ? Verdict.DOUBTFUL
                : verdict;
    }

    private Verdict judgeByTail(SpooledEvent event) {
        return switch (event.kind()) {
            case UNIQUE_EVENT -> lacks(event) ? Verdict.NEW : Verdict.REPEAT;
            case TIMED_EVENT, EARLY_TIMED_EVENT -> judgeTimed(event);
            case UNTIMED_EVENT, EARLY_UNTIMED_EVENT, LAGGING_UNTIMED_EVENT -> judgeUntimed(event);
            case EVENT, GAP, DOUBT, REBOOT -> Verdict.NEW;
        };
    }

    private Verdict judgeTimed(SpooledEvent event) {
        if (timed.end() - timedRun.end >= kept) {
            timedRun.end = 0;
        }
        long digest = event.digest();
        long place = timedRun.findNext(timed, digest);
        if (place == Tail.NOWHERE) {
            strayed |= event.micros() <= newerThanMicros;
            // An event that was withheld or lost is not in the tail, and its repeat may have taken a later one's place.
            if (timed.find(digest, timedRun.from, timedRun.end) != Tail.NOWHERE) {
                return Verdict.DOUBTFUL;
            }
            if (event.micros() > newerThanMicros) {
                timedRun.narrowTo(mostRepeats);
                untimedRun.narrowTo(mostRepeats);
            }
            return Verdict.NEW;
        }
        boolean last = place + 1 == timedRun.end;
        // A contact may have bounced again within the last tick of the device's clock.
        boolean mayBounce = timedRun.next == 0 && !last && event.micros() == newerThanMicros;
        timedRun.next = place + 1;
        if (strayed || mayBounce || place < forgottenBefore) {
            return Verdict.DOUBTFUL;
        }
        return last ? Verdict.REPEAT : Verdict.UNFINISHED;
    }

    private Verdict judgeUntimed(SpooledEvent event) {
        long place = untimedRun.findNext(untimed, event.digest());
        if (place == Tail.NOWHERE) {
            untimedRun.narrowTo(mostRepeats);
            return Verdict.NEW;
        }
        untimedRun.next = place + 1;
        // If it was new, the next connection may repeat it.
        untimed.add(event.digest());
        withheld = true;
        return Verdict.DOUBTFUL;
    }

    /** Whether the tail has gained a digest that no record has, since the last call. */
    boolean takeWithheld() {
        boolean any = withheld;
        withheld = false;
        return any;
    }

    boolean lacks(SpooledEvent record) {
        return !timed.has(record.digest());
    }

    /** That record is being written, or was read back. */
    void add(SpooledEvent record) {
        if (record.kind().isUntimed()) {
            untimed.add(record.digest());
        } else if (record.kind().isTimed() || record.kind() == Kind.UNIQUE_EVENT) {
            timed.add(record.digest());
            lastMicros = record.micros();
        }
    }

    /** All that was added is on the disk. */
    void synced() {
        timed.synced();
        untimed.synced();
        // What a connection may still repeat must not be pushed out by what it brings before that.
        timed.dropBefore(timed.end() - (timedRun.next < timedRun.end ? 2L * kept : kept));
        untimed.dropBefore(untimed.end() - kept);
    }

    void writeFailed() {
        timed.dropUnsynced();
        untimed.dropUnsynced();
        timedRun.end = Math.min(timedRun.end, timed.end());
        untimedRun.end = Math.min(untimedRun.end, untimed.end());
    }

    /** The device will repeat nothing from before the last call. Gives whether that has ended the last doubt. */
    boolean heard() {
        forgottenBefore = Math.max(forgottenBefore, timedHeardThrough);
        timedHeardThrough = timed.end();
        boolean dropped = untimed.dropBefore(heardThrough);
        boolean quiet = heardThrough == untimed.end();
        heardThrough = untimed.end();
        boolean forgotPassed = passed.dropBefore(passedHeardThrough);
        passedHeardThrough = passed.end();
        return (dropped && quiet) || forgotPassed;
    }
}
