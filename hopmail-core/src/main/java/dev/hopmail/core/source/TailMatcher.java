package dev.hopmail.core.source;

import dev.hopmail.core.source.EventTail.ChunkEnd;
import dev.hopmail.core.source.EventTail.Reporter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Matches one call's events against an agent's {@link EventTail}. A spool knows its own device's repeats. This knows those that
 * reach a standby, a spare or an emptied disk, by the same rule: a repeat follows the tail in order, and comes before anything
 * newer. See journal/repeats.md.
 */
public final class TailMatcher {
    /** The cause of the gap that stands for {@link Verdict#DOUBTFUL} events. */
    public static final String CAUSE =
            "a spool has brought events that another may have delivered, and they were left out";

    public enum Verdict {
        NEW,
        /** It is a repeat, or the last gap stands for it too. */
        LEFT_OUT,
        /** A gap takes its place. */
        DOUBTFUL
    }

    private static final int CHUNK = 256;
    /** So at least 512 entries are kept. A station with the usual window repeats up to 264. */
    private static final int MOST_CHUNKS = 3;

    private static final int MOST_REPORTERS = 8;
    private static final int TAG_MASK = 0xFFFF;
    /** Two hosts take one event at about the same time, by clocks that differ. */
    private static final long SKEW_MICROS = 5_000_000;

    /** Long after the others have fallen silent, an old time shows only that the device's clock was set back. */
    private static final long RIVALRY_MICROS = 3_600_000_000L;

    /** One gap stands for the events that its host took within this time. */
    private static final long GAP_MICROS = 1_000_000;

    /** No host has this name. */
    private static final String LOST_SPOOL = "/";

    private static final long NOWHERE = -1;

    private final String host;
    private final String boot;
    private final int tag;
    private final int nextTag;
    private final List<Reporter> others;
    private long[] entries;
    private int size;
    private long start;
    private final List<ChunkEnd> chunks;
    private long oldestMicros;
    private long newestMicros;
    private String untimedHost;
    private long untimedMicros;
    private long skipped;
    private long next;
    private long last = NOWHERE;
    private boolean mirrors;
    private boolean strayed;
    private long micros;
    private long takenMicros;
    private long toldMicros;

    public TailMatcher(EventTail tail, String host, String boot) {
        this.host = host;
        this.boot = boot;
        size = tail.entries().length;
        entries = tail.entries().clone();
        start = tail.start();
        chunks = new ArrayList<>(tail.chunks());
        oldestMicros = tail.oldestMicros();
        newestMicros = tail.newestMicros();
        untimedHost = tail.untimedHost();
        untimedMicros = tail.untimedMicros();
        others = new ArrayList<>(tail.reporters());
        Reporter before = others.stream()
                .filter(reporter -> reporter.host().equals(host))
                .findAny()
                .orElse(null);
        if (before != null) {
            others.remove(before);
            last = before.last();
            micros = before.micros();
            takenMicros = before.takenMicros();
        } else if (others.size() == MOST_REPORTERS) {
            others.removeFirst();
        }
        // Under a new boot its spool may have forgotten what it has brought.
        if (before != null && before.boot().equals(boot)) {
            tag = before.tag();
            nextTag = tail.nextTag();
            next = before.next();
            strayed = before.strayed();
            skipped = before.skipped();
            mirrors = before.mirrors();
            toldMicros = before.toldMicros();
        } else {
            tag = tail.nextTag();
            nextTag = (tag + 1) & TAG_MASK;
        }
    }

    /** For an event whose position is new, in order. */
    public Verdict judge(Sighting event, long eventMicros, long nowMicros) {
        takenMicros = Math.min(event.takenMicros(), nowMicros);
        if (event.sort() == Sighting.Sort.UNTIMED || event.sort() == Sighting.Sort.UNTIMED_AT_START) {
            return judgeUntimed(event.sort() == Sighting.Sort.UNTIMED_AT_START);
        }
        long earlierMicros = micros;
        micros = Math.min(eventMicros, nowMicros);
        long place = find(event.digest(), event.unique() ? 0 : next);
        if (place != NOWHERE) {
            boolean inPlace = event.unique() || !strayed;
            repeat(place, micros > earlierMicros);
            return inPlace ? Verdict.LEFT_OUT : withhold();
        } else if (find(event.digest(), skipped) != NOWHERE || isLate(last != NOWHERE && micros >= earlierMicros)) {
            return withhold();
        }
        add(event.digest());
        strayed = micros <= newestMicros;
        if (!strayed) {
            next = start + size;
            skipped = next;
            newestMicros = micros;
        }
        toldMicros = 0;
        return Verdict.NEW;
    }

    /** The host has lost its spool, so what that brought counts as another host's. */
    public void spoolIsNew() {
        untimedHost = untimedHost.equals(host) ? LOST_SPOOL : untimedHost;
    }

    /** Nothing tells its repeat from a new event, so only one host at a time may bring such events. */
    private Verdict judgeUntimed(boolean atStart) {
        boolean fromAnother = !untimedHost.isEmpty() && !untimedHost.equals(host);
        if (fromAnother && (atStart || takenMicros <= untimedMicros + SKEW_MICROS)) {
            return withhold();
        }
        untimedHost = host;
        untimedMicros = takenMicros;
        toldMicros = 0;
        return Verdict.NEW;
    }

    private void repeat(long place, boolean ticked) {
        // Once the device's clock has moved on, no event equals one that was passed over before.
        skipped = ticked ? next : skipped;
        next = Math.max(next, place + 1);
        skipped = othersHaveAny(skipped, place) ? skipped : next;
        last = Math.max(last, place);
        mirrors = true;
        strayed = false;
    }

    /**
     * Whether the others have brought later events, so that one which the tail lacks is out of order, or has left the tail.
     *
     * @param goesOn whether its time follows on from this host's earlier events
     */
    private boolean isLate(boolean goesOn) {
        ChunkEnd dropped = chunks.getFirst();
        boolean behind = start > 0 && last < start;
        if (behind && takenMicros <= dropped.takenMicros() + SKEW_MICROS) {
            return true;
        }
        boolean rivalled = others.stream().anyMatch(other -> takenMicros <= other.takenMicros() + RIVALRY_MICROS);
        boolean inOldTime = behind && micros >= oldestMicros && micros <= dropped.newestMicros();
        boolean overtaken = mirrors && micros <= newestMicros && othersHaveAny(next, start + size);
        return (inOldTime && (goesOn || rivalled)) || (overtaken && rivalled);
    }

    private Verdict withhold() {
        if (toldMicros != 0 && Math.abs(takenMicros - toldMicros) < GAP_MICROS) {
            return Verdict.LEFT_OUT;
        }
        toldMicros = takenMicros;
        return Verdict.DOUBTFUL;
    }

    private boolean othersHaveAny(long from, long to) {
        for (long place = Math.max(from, start); place < to; place++) {
            if ((entries[(int) (place - start)] & TAG_MASK) != tag) {
                return true;
            }
        }
        return false;
    }

    /** Among the entries of other reporters. */
    private long find(long digest, long from) {
        for (int i = (int) Math.max(0, from - start); i < size; i++) {
            if ((entries[i] | TAG_MASK) == (digest | TAG_MASK) && (entries[i] & TAG_MASK) != tag) {
                return start + i;
            }
        }
        return NOWHERE;
    }

    private void add(long digest) {
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, size + CHUNK / 16);
        }
        last = start + size;
        oldestMicros = last == 0 ? micros : oldestMicros;
        entries[size++] = (digest & ~TAG_MASK) | tag;
        if (size % CHUNK == 0) {
            chunks.add(new ChunkEnd(takenMicros, Math.max(newestMicros, micros)));
        }
        if (size == MOST_CHUNKS * CHUNK) {
            chunks.removeFirst();
            size -= CHUNK;
            start += CHUNK;
            System.arraycopy(entries, CHUNK, entries, 0, size);
        }
    }

    /** The tail from now on. */
    public EventTail tail() {
        List<Reporter> reporters = new ArrayList<>(others);
        reporters.add(
                new Reporter(host, boot, tag, skipped, next, last, mirrors, strayed, micros, takenMicros, toldMicros));
        return new EventTail(
                Arrays.copyOf(entries, size),
                start,
                List.copyOf(chunks),
                oldestMicros,
                newestMicros,
                nextTag,
                untimedHost,
                untimedMicros,
                List.copyOf(reporters));
    }
}
