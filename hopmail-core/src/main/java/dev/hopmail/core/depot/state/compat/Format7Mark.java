package dev.hopmail.core.depot.state.compat;

import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.source.DeviceTrace;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.Holes;
import dev.hopmail.core.source.Samples;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import dev.hopmail.core.source.Stretches;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A source's mark under {@link OldRule#SOURCES_GUESSED}.
 *
 * @param kept a position and a digest for each, in rising order
 * @param gapped whether records between the first and the latest have been forgotten
 * @param newestMicros the latest time of any record that was saved
 * @param reused whether the source has sent a new record under an old position
 * @param lastMicros the time of the last record that had one. Unlike the newest, it recovers from a fast clock
 * @param era the one in which the last record was saved
 * @param holes as {@link Holes} has them
 * @param forgottenMicros the latest time of any record from before the source was forgotten
 * @param stretches as {@link Stretches} has them
 * @param oldestMicros the earliest time of any record after the first ones, or none if that is not known
 * @param trace null unless a host has reported its last record
 */
record Format7Mark(
        byte[] kept,
        boolean gapped,
        long newestMicros,
        boolean reused,
        long lastMicros,
        long era,
        long[] holes,
        long forgottenMicros,
        byte[] stretches,
        long oldestMicros,
        @Nullable DeviceTrace trace) {
    static final Format7Mark EMPTY = emptySince(SourceLetter.NO_TIME);

    private static final int MOST_RIVALS = 16;
    private static final int MOST_MILESTONES = 10;

    static Format7Mark of(@Nullable SourceMark mark) {
        if (mark == null) {
            return EMPTY;
        }
        Invariant.check(mark.progress() == null, "a mark of level 8 meets no rule of level 7");
        return new Format7Mark(
                mark.kept(),
                mark.gapped(),
                mark.newestMicros(),
                mark.reused(),
                mark.lastMicros(),
                mark.era(),
                mark.holes(),
                mark.forgottenMicros(),
                mark.stretches(),
                mark.oldestMicros(),
                mark.trace());
    }

    SourceMark stored() {
        return new SourceMark(
                kept,
                gapped,
                newestMicros,
                reused,
                lastMicros,
                era,
                holes,
                forgottenMicros,
                stretches,
                oldestMicros,
                trace,
                null,
                null,
                null);
    }

    /** Leaves out all that format 6 cannot hold. */
    SourceMark storedInFormat6() {
        return new SourceMark(
                kept, gapped, newestMicros, reused, 0, 0, Holes.NONE, 0, Stretches.NONE, 0, null, null, null, null);
    }

    private static Format7Mark emptySince(long micros) {
        return new Format7Mark(
                new byte[0],
                false,
                SourceLetter.NO_TIME,
                false,
                SourceLetter.NO_TIME,
                0,
                new long[0],
                micros,
                Stretches.NONE,
                SourceLetter.NO_TIME,
                null);
    }

    long last() {
        return samples().last();
    }

    /**
     * This mark once that letter has been saved. The first of an era may pass records that a restore has lost.
     *
     * @param first how many of the first records to keep, unless some are forgotten already
     */
    Format7Mark with(SourceLetter letter, long savedIn, int first) {
        Invariant.check(letter.position() > last(), "a source's position only rises");
        Samples next = samples().with(letter, first);
        boolean leavesHole = (letter.passesOne() || savedIn != era) && samples().size() > 0;
        return new Format7Mark(
                next.entries(),
                next.gapped(),
                Math.max(newestMicros, letter.micros()),
                reused,
                letter.micros() == SourceLetter.NO_TIME ? lastMicros : letter.micros(),
                savedIn,
                leavesHole ? Holes.with(holes, last(), letter.position()) : holes,
                forgottenMicros,
                Stretches.with(stretches, last(), letter.position()),
                samples().size() == first ? letter.micros() : Math.min(oldestMicros, letter.micros()),
                trace);
    }

    Format7Mark afterReuse() {
        return new Format7Mark(
                kept,
                gapped,
                newestMicros,
                true,
                lastMicros,
                era,
                holes,
                forgottenMicros,
                stretches,
                oldestMicros,
                trace);
    }

    /** For a host's source that has just saved an event. */
    Format7Mark traced(Stream<String> newRivals) {
        return withTrace(traceWith(newRivals));
    }

    boolean hasRival(String source) {
        return trace != null && Arrays.stream(trace.rivals()).anyMatch(rival -> rival == source.hashCode());
    }

    private DeviceTrace traceWith(Stream<String> newRivals) {
        long position = last();
        long[] milestones = trace == null ? new long[0] : trace.milestones();
        long[] rivals = trace == null ? new long[0] : trace.rivals();
        long[] next = new long[2 * MOST_MILESTONES];
        next[0] = position;
        next[1] = newestMicros;
        int size = 2;
        for (int i = 0; i < milestones.length && size < next.length; i += 2) {
            long newer = next[size - 2];
            if (i + 2 == milestones.length
                    || (newer - milestones[i + 2]) / 2 > Math.max(Samples.LATEST / 2, position - newer)) {
                next[size++] = milestones[i];
                next[size++] = milestones[i + 1];
            }
        }
        return new DeviceTrace(
                Arrays.copyOf(next, size),
                LongStream.concat(Arrays.stream(rivals), newRivals.mapToLong(String::hashCode))
                        .limit(MOST_RIVALS)
                        .toArray());
    }

    /** No event at that position had a later time. */
    private static long latestMicrosAt(long[] milestones, long position) {
        long micros = Long.MAX_VALUE;
        for (int i = 0; i < milestones.length && milestones[i] >= position; i += 2) {
            micros = milestones[i + 1];
        }
        return micros;
    }

    private Format7Mark withTrace(DeviceTrace next) {
        return new Format7Mark(
                kept,
                gapped,
                newestMicros,
                reused,
                lastMicros,
                era,
                holes,
                forgottenMicros,
                stretches,
                oldestMicros,
                next);
    }

    /** Whether it keeps that very record. */
    boolean keeps(long position, int digest) {
        return samples().keeps(position, digest);
    }

    /** Whether the other has another counter, which has moved between the times of this one's last number and its very next. */
    boolean countsBeside(Format7Mark other, SourceLetter next) {
        return !reused
                && !other.reused
                && next.position() == last() + 1
                && lastMicros != SourceLetter.NO_TIME
                && lastMicros < other.lastMicros
                && other.lastMicros < next.micros()
                && contradicts(other);
    }

    private boolean contradicts(Format7Mark other) {
        return IntStream.range(0, samples().size())
                .anyMatch(i -> other.samples().has(samples().position(i))
                        && !other.keeps(samples().position(i), samples().digest(i)));
    }

    /** Whether nothing tells that letter from one that it has saved. */
    boolean mayHaveHad(SourceLetter letter) {
        long position = letter.position();
        if (letter.micros() != SourceLetter.NO_TIME && mayBeForgotten(letter)) {
            return true;
        } else if (!samples().isBetween(position)) {
            return keeps(position, letter.digest());
        }
        return ofUncompared(letter) != Fate.REUSED
                && (trace == null || letter.micros() <= latestMicrosAt(trace.milestones(), position))
                && Stretches.ofLeftOut(stretches, position, Holes.fateAt(holes, position))
                                .orElse(Fate.DOUBTFUL)
                        != Fate.REUSED;
    }

    /** A mark that takes any position, but only from a record that is later than all so far. */
    Format7Mark forgotten() {
        return emptySince(Math.max(forgottenMicros, newestMicros));
    }

    /** Whether that letter can no longer be saved. */
    boolean hasPassed(SourceLetter letter) {
        return letter.position() <= last() || mayBeForgotten(letter);
    }

    private boolean mayBeForgotten(SourceLetter letter) {
        return forgottenMicros != SourceLetter.NO_TIME && letter.micros() <= forgottenMicros;
    }

    /** Judges a letter that has passed. */
    Fate ofRepeat(SourceLetter letter) {
        if (mayBeForgotten(letter)) {
            return Fate.DOUBTFUL;
        } else if (samples().isBetween(letter.position())) {
            return Stretches.ofLeftOut(stretches, letter.position(), Holes.fateAt(holes, letter.position()))
                    .orElseGet(() -> ofUncompared(letter));
        }
        return keeps(letter.position(), letter.digest()) ? Fate.DUPLICATE : Fate.REUSED;
    }

    private Fate ofUncompared(SourceLetter letter) {
        if (letter.micros() > newestMicros || letter.micros() < oldestMicros) {
            return Fate.REUSED;
        }
        boolean later = lastMicros != SourceLetter.NO_TIME && letter.micros() > lastMicros;
        return reused ? Fate.DOUBTFUL : later ? Fate.UNPROVEN : Fate.PRESUMED_DUPLICATE;
    }

    /**
     * Whether a letter that was never saved is taken to be from a counter that has started again, and not merely left out.
     * A counter that serves many agents may fall between all the first positions of one.
     */
    boolean showsReuse(SourceLetter letter) {
        long position = letter.position();
        return samples().has(position)
                || letter.micros() > newestMicros
                || (samples().isAmongFirst(position)
                        && Holes.fateAt(holes, position).isEmpty());
    }

    private Samples samples() {
        return new Samples(kept, gapped);
    }
}
