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
        /** Another host may hold events from just before it. Or its host's last gap came too early for what it stands for. */
        NEW_AFTER_GAP,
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
    private long tickStart;
    private long tickMicros;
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
    private long earliestMicros;
    private long heardMicros;
    private RecentChanges changes;
    private Refusals refusals;
    private long inheritedMicros;
    private long lostTick = NOWHERE;
    private long holeAt = NOWHERE;
    private long holeMicros;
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
        tickStart = tail.tickStart();
        tickMicros = tail.tickMicros();
        untimedHost = tail.untimedHost();
        untimedMicros = tail.untimedMicros();
        untimedByStandby = tail.untimedByStandby();
        untimedCount = tail.untimedCount();
        changes = tail.changes();
        refusals = tail.refusals();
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
            earliestMicros = before.earliestMicros();
            heardMicros = before.heardMicros();
            lostTick = before.lostTick();
            holeAt = before.holeAt();
            holeMicros = before.holeMicros();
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
            inheritedMicros = isBehind() ? newestMicros : before.inheritedMicros();
        } else {
            tag = tail.nextTag();
            nextTag = (tag + 1) & TAG_MASK;
            inheritedMicros = newestMicros;
        }
    }

    /**
     * For an event whose position is new, in order.
     *
     * @param shared whether other hosts serve the device too, so that it may have been with one of them
     */
    public Verdict judge(Sighting event, long eventMicros, long nowMicros, boolean shared) {
        takenMicros = Math.min(event.takenMicros(), nowMicros);
        earliestMicros = Math.min(Math.max(earliestMicros, event.earliestMicros(0)), takenMicros);
        heardMicros = nowMicros;
        if (event.sort() == Sighting.Sort.PLAIN) {
            return judgePlain();
        }
        // Unless it has just repeated the others' last event, nothing shows that none came between.
        boolean takesOver = shared && !told && (event.opens() || (event.untimed() ? untimedByAnother() : isBehind()));
        boolean follows = untimedByAnother();
        Verdict verdict = event.untimed() ? judgeUntimed(event) : judgeTimed(event, Math.min(eventMicros, nowMicros));
        boolean leftOut = verdict == Verdict.LEFT_OUT || verdict == Verdict.DOUBTFUL;
        // Even if a gap stands for it, or its copy could come after later events.
        changes = changes.with(event, takenMicros, tag, leftOut && follows && event.untimed());
        if (leftOut) {
            return verdict;
        }
        changes = follows ? changes.closed() : changes;
        refusals = refusals.after(event, tag);
        return takesOver ? Verdict.NEW_AFTER_GAP : verdict;
    }

    /** Whether only another process could tell it from a new event: the one that took its first report, or that refused it. */
    private boolean mayBeKnownElsewhere(Sighting event) {
        return changes.mayHave(event, tag, untimedHost.equals(host)) || refusals.mayInclude(event, tag);
    }

    private Verdict judgeTimed(Sighting event, long eventMicros) {
        long earlierMicros = micros;
        micros = eventMicros;
        holeMicros = Math.min(holeMicros, micros);
        long place = find(event.digest(), event.unique() ? 0 : next);
        if (place != NOWHERE) {
            // The agent had this event before a plain one that the device sent earlier.
            boolean undone = place < plainAt;
            plainAt = 0;
            boolean inPlace = !undone && (event.unique() || !strayed);
            repeat(place, micros > earlierMicros);
            return inPlace ? Verdict.LEFT_OUT : withhold();
        } else if ((!event.unique() && hasLostItsPlace())
                || find(event.digest(), micros < newestMicros ? 0 : skipped) != NOWHERE
                || isLate(last != NOWHERE && micros >= earlierMicros)
                || (event.atStart() && mayRepeatUnseen(event))) {
            holeAt = start + size;
            holeMicros = micros;
            return withhold();
        }
        boolean gapWasEarly = holeAt != NOWHERE && othersHaveAny(holeAt, start + size) && !told;
        add(event.digest());
        holeAt = holeAt == NOWHERE || micros > holeMicros ? NOWHERE : start + size;
        strayed = micros <= newestMicros && othersHaveAny(next, start + size);
        if (micros > newestMicros) {
            next = start + size;
            skipped = next;
            newestMicros = micros;
        }
        if (mayBeKnownElsewhere(event)) {
            // It has its place in the tail all the same, so that its repeat is known.
            return withhold();
        }
        told = false;
        return gapWasEarly ? Verdict.NEW_AFTER_GAP : Verdict.NEW;
    }

    /** The agent gets a gap from the host's spool. */
    public void spoolHasGap() {
        holeAt = start + size;
        holeMicros = Long.MAX_VALUE;
    }

    /** That gap stands for events that the spool could not keep. */
    public void spoolHasRefused(long nowMicros) {
        refusals = refusals.by(tag, nowMicros);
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
    private Verdict judgeUntimed(Sighting event) {
        boolean owesCopies = (standby || untimedByStandby) && untimedMet < untimedCount;
        // A standby may bring any old event. A spare's repeats are among the recent changes, unless those have
        // overflowed.
        boolean mayBeCopy = (event.atStart() && (owesCopies || changes.isFull()))
                || (owesCopies && event.sort() == Sighting.Sort.UNTIMED_LAGGING)
                || earliestMicros <= untimedMicros + (owesCopies ? LAG_MICROS : SKEW_MICROS);
        if (wasPassed() || (untimedByAnother() && mayBeCopy) || mayBeKnownElsewhere(event)) {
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

    private boolean untimedByAnother() {
        return !untimedHost.isEmpty() && !untimedHost.equals(host);
    }

    private void repeat(long place, boolean ticked) {
        // It may equal the entry by chance, and stand for another event of that tick.
        lostTick = place > Math.max(last + 1, tickStart) ? tickStart : lostTick;
        holeAt = micros > holeMicros ? NOWHERE : holeAt;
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
        boolean rivalled = isRivalled();
        boolean followed = mirrors ? othersHaveAny(next, start + size) : isBehind();
        boolean overtaken = (mirrors || goesOn || wasPassed()) && micros <= newestMicros && followed;
        return (behind && isOfDroppedTime() && (goesOn || rivalled)) || (overtaken && rivalled);
    }

    /** Whether an event from a connection's start may repeat one that its own spool does not know, and that the tail lacks. */
    private boolean mayRepeatUnseen(Sighting event) {
        // A station may send a change without a time, and later with one.
        boolean mayBeCopy = !Change.hasDigest(event.change())
                && untimedByAnother()
                && micros >= untimedMicros - LAG_MICROS
                && micros <= untimedMicros + SKEW_MICROS;
        return mayBeCopy || (isOfDroppedTime() && micros <= inheritedMicros);
    }

    private boolean isOfDroppedTime() {
        return start > 0
                && micros >= oldestMicros
                && micros <= chunks.getFirst().newestMicros();
    }

    /** Times do not order one tick's events. So a host may add to another's only if it has repeated just those, in their order. */
    private boolean hasLostItsPlace() {
        if (micros == tickMicros && isBehind()) {
            lostTick = tickStart;
        }
        return micros == tickMicros && lostTick == tickStart && isRivalled();
    }

    /** Whether other hosts' entries follow the last that it has brought under any boot. */
    private boolean isBehind() {
        return last + 1 < start + size;
    }

    private boolean isRivalled() {
        return others.stream().anyMatch(other -> takenMicros <= other.heardMicros() + RIVALRY_MICROS);
    }

    /** Whether another host has brought what it took after this event was taken. */
    private boolean wasPassed() {
        return others.stream().anyMatch(other -> earliestMicros < other.takenMicros() - CLOCKS_MICROS);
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
        tickStart = micros == tickMicros ? tickStart : last;
        tickMicros = micros;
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
                host,
                boot,
                tag,
                skipped,
                next,
                last,
                plainAt,
                untimedMet,
                mirrors,
                strayed,
                micros,
                takenMicros,
                earliestMicros,
                heardMicros,
                inheritedMicros,
                lostTick,
                holeAt,
                holeMicros));
        return new EventTail(
                Arrays.copyOf(entries, size),
                start,
                List.copyOf(chunks),
                oldestMicros,
                newestMicros,
                tickStart,
                tickMicros,
                nextTag,
                untimedHost,
                untimedMicros,
                untimedByStandby,
                untimedCount,
                List.copyOf(reporters),
                changes,
                refusals);
    }
}
