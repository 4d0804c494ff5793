package dev.hopmail.core.source;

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

    private static final long NOWHERE = -1;

    private final String host;
    private final String boot;
    private final int tag;
    private final int nextTag;
    private final List<Reporter> others;
    private long[] entries;
    private int size;
    private long start;
    private long[] chunkMicros;
    private long droppedMicros;
    private long newestMicros;
    private long next;
    private long last = NOWHERE;
    private boolean strayed;
    private boolean told;
    private long takenMicros;

    public TailMatcher(EventTail tail, String host, String boot) {
        this.host = host;
        this.boot = boot;
        size = tail.entries().length;
        entries = tail.entries().clone();
        start = tail.start();
        chunkMicros = tail.chunkMicros();
        droppedMicros = tail.droppedMicros();
        newestMicros = tail.newestMicros();
        others = new ArrayList<>(tail.reporters());
        Reporter before = others.stream()
                .filter(reporter -> reporter.host().equals(host))
                .findAny()
                .orElse(null);
        if (before != null) {
            others.remove(before);
            last = before.last();
        } else if (others.size() == MOST_REPORTERS) {
            others.removeFirst();
        }
        // Under a new boot its spool may have forgotten what it has brought.
        if (before != null && before.boot().equals(boot)) {
            tag = before.tag();
            nextTag = tail.nextTag();
            next = before.next();
            strayed = before.strayed();
            told = before.told();
        } else {
            tag = tail.nextTag();
            nextTag = (tag + 1) & TAG_MASK;
        }
    }

    /** For an event whose position is new, in order. {@code micros} is its time. */
    public Verdict judge(Sighting event, long micros, long nowMicros) {
        takenMicros = Math.min(event.takenMicros(), nowMicros);
        long place = find(event.digest(), event.unique() ? 0 : next);
        if (place != NOWHERE) {
            boolean inPlace = event.unique() || !strayed;
            next = Math.max(next, place + 1);
            last = Math.max(last, place);
            strayed = false;
            return inPlace ? Verdict.LEFT_OUT : withhold();
        } else if (start > 0 && last < start && takenMicros <= droppedMicros + SKEW_MICROS) {
            // It is so far behind the others that the tail no longer has what they brought at that time.
            return withhold();
        }
        long time = Math.min(micros, nowMicros);
        add(event.digest());
        strayed = time <= newestMicros;
        next = strayed ? next : start + size;
        newestMicros = Math.max(newestMicros, time);
        told = false;
        return Verdict.NEW;
    }

    private Verdict withhold() {
        Verdict verdict = told ? Verdict.LEFT_OUT : Verdict.DOUBTFUL;
        told = true;
        return verdict;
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
        entries[size++] = (digest & ~TAG_MASK) | tag;
        if (size % CHUNK == 0) {
            chunkMicros = Arrays.copyOf(chunkMicros, chunkMicros.length + 1);
            chunkMicros[chunkMicros.length - 1] = takenMicros;
        }
        if (chunkMicros.length == MOST_CHUNKS) {
            droppedMicros = Math.max(droppedMicros, chunkMicros[0]);
            chunkMicros = Arrays.copyOfRange(chunkMicros, 1, MOST_CHUNKS);
            size -= CHUNK;
            start += CHUNK;
            System.arraycopy(entries, CHUNK, entries, 0, size);
        }
    }

    /** The tail from now on. */
    public EventTail tail() {
        List<Reporter> reporters = new ArrayList<>(others);
        reporters.add(new Reporter(host, boot, tag, next, last, strayed, told, takenMicros));
        return new EventTail(
                Arrays.copyOf(entries, size),
                start,
                chunkMicros,
                droppedMicros,
                newestMicros,
                nextTag,
                List.copyOf(reporters));
    }
}
