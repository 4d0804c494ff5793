package dev.hopmail.core.spool;

import dev.hopmail.core.spool.SpooledEvent.Kind;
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
    }

    Verdict judge(SpooledEvent event) {
        return switch (event.kind()) {
            case UNIQUE_EVENT -> lacks(event) ? Verdict.NEW : Verdict.REPEAT;
            case TIMED_EVENT -> judgeTimed(event);
            case UNTIMED_EVENT, EARLY_UNTIMED_EVENT -> judgeUntimed(event);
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
        return timed.find(record.digest(), 0, timed.end()) == Tail.NOWHERE;
    }

    /** That record is being written, or was read back. */
    void add(SpooledEvent record) {
        if (record.kind().isUntimed()) {
            untimed.add(record.digest());
        } else if (record.kind() == Kind.TIMED_EVENT || record.kind() == Kind.UNIQUE_EVENT) {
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
        return dropped && quiet;
    }
}
