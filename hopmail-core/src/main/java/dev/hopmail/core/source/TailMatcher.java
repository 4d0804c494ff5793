package dev.hopmail.core.source;

import dev.hopmail.core.source.EventTail.ChunkEnd;
import dev.hopmail.core.source.EventTail.Reporter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Matches one call's events against an agent's {@link EventTail}. A spool knows its own device's repeats. This knows those that
 * reach a standby, a spare or an emptied disk, by the same rule: a repeat follows the tail in order.
 * See journal/repeats.md.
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

    /** Hosts keep their time close to the servers'. */
    private static final long CLOCKS_MICROS = 1_000_000;

    /** How late one of two hosts may take an event and keep its connection. IEC 104 allows up to 255 s. */
    private static final long LAG_MICROS = 300_000_000;

    /** Long after the others have fallen silent, an old time shows only that the device's clock was set back. */
    private static final long RIVALRY_MICROS = 3_600_000_000L;

    /** No host has this name. */
    private static final String LOST_SPOOL = "/";

    private static final long NOWHERE = -1;

    private final String host;
    private final String boot;
    private final boolean standby;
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
    private boolean untimedByStandby;
    private long untimedCount;
    private long untimedMet;
    private long plainAt;
    private long skipped;
    private long next;
    private long last = NOWHERE;
    private boolean mirrors;
    private boolean strayed;
    private long micros;
    private long takenMicros;
    /** Whether this call's last message is a gap. That of an earlier call may have been read, and stands for no more. */
    private boolean told;

    public TailMatcher(EventTail tail, String host, String boot, boolean standby) {
        this.host = host;
        this.boot = boot;
        this.standby = standby;
        size = tail.entries().length;
        entries = tail.entries().clone();
        start = tail.start();
        chunks = new ArrayList<>(tail.chunks());
        oldestMicros = tail.oldestMicros();
        newestMicros = tail.newestMicros();
        untimedHost = tail.untimedHost();
        untimedMicros = tail.untimedMicros();
        untimedByStandby = tail.untimedByStandby();
        untimedCount = tail.untimedCount();
        others = new ArrayList<>(tail.reporters());
        Reporter before = others.stream()
                .filter(reporter -> reporter.host().equals(host))
                .findAny()
                .orElse(null);
        if (before != null) {
            others.remove(before);
            last = before.last();
            plainAt = before.plainAt();
            untimedMet = before.untimedMet();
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
        } else {
            tag = tail.nextTag();
            nextTag = (tag + 1) & TAG_MASK;
        }
    }

    /** For an event whose position is new, in order. */
    public Verdict judge(Sighting event, long eventMicros, long nowMicros) {
        takenMicros = Math.min(event.takenMicros(), nowMicros);
        if (event.sort() == Sighting.Sort.PLAIN) {
            return judgePlain();
        } else if (event.sort() == Sighting.Sort.UNTIMED || event.sort() == Sighting.Sort.UNTIMED_AT_START) {
            return judgeUntimed(event.sort() == Sighting.Sort.UNTIMED_AT_START);
        }
        long earlierMicros = micros;
        micros = Math.min(eventMicros, nowMicros);
        long place = find(event.digest(), event.unique() ? 0 : next);
        if (place != NOWHERE) {
            // The agent had this event before a plain one that the device sent earlier.
            boolean undone = place < plainAt;
            plainAt = 0;
            boolean inPlace = !undone && (event.unique() || !strayed);
            repeat(place, micros > earlierMicros);
            return inPlace ? Verdict.LEFT_OUT : withhold();
        } else if (find(event.digest(), micros < newestMicros ? 0 : skipped) != NOWHERE
                || isLate(last != NOWHERE && micros >= earlierMicros)) {
            return withhold();
        }
        add(event.digest());
        strayed = micros <= newestMicros && othersHaveAny(next, start + size);
        if (micros > newestMicros) {
            next = start + size;
            skipped = next;
            newestMicros = micros;
        }
        told = false;
        return Verdict.NEW;
    }

    /** The host has lost its spool, so what that brought counts as another host's. */
    public void spoolIsNew() {
        untimedHost = untimedHost.equals(host) ? LOST_SPOOL : untimedHost;
    }

    /** It has no place in the tail. It may be a state, and must not undo what another host has reported since. */
    private Verdict judgePlain() {
        if (wasPassed()) {
            return withhold();
        }
        plainAt = start + size;
        told = false;
        return Verdict.NEW;
    }

    /** Nothing tells its repeat from a new event, so only one host at a time may bring such events. */
    private Verdict judgeUntimed(boolean atStart) {
        boolean fromAnother = !untimedHost.isEmpty() && !untimedHost.equals(host);
        boolean owesCopies = (standby || untimedByStandby) && untimedMet < untimedCount;
        long span = owesCopies ? LAG_MICROS : SKEW_MICROS;
        if (wasPassed() || (fromAnother && (atStart || takenMicros <= untimedMicros + span))) {
            untimedMet = Math.min(untimedMet + 1, untimedCount);
            return withhold();
        }
        untimedHost = host;
        untimedMicros = takenMicros;
        untimedByStandby = standby;
        untimedCount++;
        untimedMet = untimedCount;
        told = false;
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
        boolean overtaken = (mirrors || wasPassed()) && micros <= newestMicros && othersHaveAny(next, start + size);
        return (inOldTime && (goesOn || rivalled)) || (overtaken && rivalled);
    }

    /** Whether another host has brought what it took after this event was taken. */
    private boolean wasPassed() {
        return others.stream().anyMatch(other -> takenMicros < other.takenMicros() - CLOCKS_MICROS);
    }

    private Verdict withhold() {
        if (told) {
            return Verdict.LEFT_OUT;
        }
        told = true;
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
        reporters.add(new Reporter(
                host, boot, tag, skipped, next, last, plainAt, untimedMet, mirrors, strayed, micros, takenMicros));
        return new EventTail(
                Arrays.copyOf(entries, size),
                start,
                List.copyOf(chunks),
                oldestMicros,
                newestMicros,
                nextTag,
                untimedHost,
                untimedMicros,
                untimedByStandby,
                untimedCount,
                List.copyOf(reporters));
    }
}
