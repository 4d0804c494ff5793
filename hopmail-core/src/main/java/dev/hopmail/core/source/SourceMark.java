package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.Invariant;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an agent remembers of one source. A counter that starts again meets the first records, and a replay the latest, so
 * it keeps the positions and digests of both.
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
public record SourceMark(
        byte[] kept,
        boolean gapped,
        long newestMicros,
        boolean reused,
        @Since(7) long lastMicros,
        @Since(7) long era,
        @Since(7) long[] holes,
        @Since(7) long forgottenMicros,
        @Since(7) byte[] stretches,
        @Since(7) long oldestMicros,
        @Since(7) @Nullable DeviceTrace trace) {
    /** Below every position. */
    public static final long NONE = -1;

    public static final SourceMark EMPTY = emptySince(SourceLetter.NO_TIME);
    public static final int LATEST = 16;

    public static final int FIRST = 32;

    /** Every mark is counted with at least so many records, which is part of the format of a parcel. */
    private static final int LEAST_COUNTED = 24;

    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
    private static final int OBJECT_BYTES = 160;

    private static SourceMark emptySince(long micros) {
        return new SourceMark(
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

    public long last() {
        return kept.length == 0 ? NONE : position(size() - 1);
    }

    /**
     * This mark once that letter has been saved. The first of an era may pass records that a restore has lost.
     *
     * @param first how many of the first records to keep, unless some are forgotten already
     */
    public SourceMark with(SourceLetter letter, long savedIn, int first) {
        Invariant.check(letter.position() > last(), "a source's position only rises");
        boolean full = gapped || size() == first + LATEST;
        ByteBuffer next = ByteBuffer.allocate(kept.length + (full ? 0 : ENTRY_BYTES));
        if (full) {
            next.put(kept, 0, firstKept() * ENTRY_BYTES)
                    .put(kept, (firstKept() + 1) * ENTRY_BYTES, (LATEST - 1) * ENTRY_BYTES);
        } else {
            next.put(kept);
        }
        next.putLong(letter.position()).putInt(letter.digest());
        boolean leavesHole = (letter.passesOne() || savedIn != era) && size() > 0;
        return new SourceMark(
                next.array(),
                full,
                Math.max(newestMicros, letter.micros()),
                reused,
                letter.micros() == SourceLetter.NO_TIME ? lastMicros : letter.micros(),
                savedIn,
                leavesHole ? Holes.with(holes, last(), letter.position()) : holes,
                forgottenMicros,
                Stretches.with(stretches, last(), letter.position()),
                size() == first ? letter.micros() : Math.min(oldestMicros, letter.micros()),
                trace);
    }

    public SourceMark afterReuse() {
        return new SourceMark(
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
    public SourceMark traced(Stream<String> newRivals) {
        return withTrace(Objects.requireNonNullElse(trace, DeviceTrace.EMPTY).with(last(), newestMicros, newRivals));
    }

    public boolean hasRival(String source) {
        return trace != null && trace.hasRival(source);
    }

    private SourceMark withTrace(DeviceTrace next) {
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
                next);
    }

    /** Whether it keeps that very record. */
    public boolean keeps(long position, int digest) {
        int i = indexOf(position);
        return i >= 0 && digest(i) == digest;
    }

    /** Whether the other has another counter, which has moved between the times of this one's last number and its very next. */
    public boolean countsBeside(SourceMark other, SourceLetter next) {
        return !reused
                && !other.reused
                && next.position() == last() + 1
                && lastMicros != SourceLetter.NO_TIME
                && lastMicros < other.lastMicros
                && other.lastMicros < next.micros()
                && contradicts(other);
    }

    private boolean contradicts(SourceMark other) {
        return IntStream.range(0, size())
                .anyMatch(i -> other.indexOf(position(i)) >= 0 && !other.keeps(position(i), digest(i)));
    }

    /** Whether nothing tells that letter from one that it has saved. */
    public boolean mayHaveHad(SourceLetter letter) {
        long position = letter.position();
        if (letter.micros() != SourceLetter.NO_TIME && mayBeForgotten(letter)) {
            return true;
        } else if (!isBetweenKept(position)) {
            return keeps(position, letter.digest());
        }
        return ofUncompared(letter) != Fate.REUSED
                && (trace == null || letter.micros() <= trace.latestMicrosAt(position))
                && ofLeftOut(position).orElse(Fate.DOUBTFUL) != Fate.REUSED;
    }

    /** Whether a copy of one of its records could still be told from a new one once it is {@link #forgotten}. */
    public boolean hasTimes() {
        return Math.max(forgottenMicros, newestMicros) != SourceLetter.NO_TIME;
    }

    /** A mark that takes any position, but only from a record that is later than all so far. */
    public SourceMark forgotten() {
        return emptySince(Math.max(forgottenMicros, newestMicros));
    }

    /** Whether that letter can no longer be saved. */
    public boolean hasPassed(SourceLetter letter) {
        return letter.position() <= last() || mayBeForgotten(letter);
    }

    private boolean mayBeForgotten(SourceLetter letter) {
        return forgottenMicros != SourceLetter.NO_TIME && letter.micros() <= forgottenMicros;
    }

    /** Judges a letter that has passed. */
    public Fate ofRepeat(SourceLetter letter) {
        if (mayBeForgotten(letter)) {
            return Fate.DOUBTFUL;
        } else if (isBetweenKept(letter.position())) {
            return ofLeftOut(letter.position()).orElseGet(() -> ofUncompared(letter));
        }
        return keeps(letter.position(), letter.digest()) ? Fate.DUPLICATE : Fate.REUSED;
    }

    private boolean isBetweenKept(long position) {
        return gapped && position > position(firstKept() - 1) && position < position(firstKept());
    }

    private Optional<Fate> ofLeftOut(long position) {
        return switch (Stretches.at(stretches, position)) {
            case SAVED -> Optional.empty();
            case LEFT_OUT -> Optional.of(Fate.REUSED);
            case UNKNOWN -> Holes.fateAt(holes, position);
        };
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
    public boolean showsReuse(SourceLetter letter) {
        long position = letter.position();
        boolean amongFirst = gapped && position > position(0) && position < position(firstKept() - 1);
        return indexOf(position) >= 0
                || letter.micros() > newestMicros
                || (amongFirst && Holes.fateAt(holes, position).isEmpty());
    }

    /** The heap that any mark is counted with under that name. */
    public static long footprint(String source) {
        return OBJECT_BYTES + LEAST_COUNTED * ENTRY_BYTES + 3L * source.length();
    }

    /** The heap that this one takes beyond that. */
    public long extraBytes() {
        return Math.max(0L, kept.length - LEAST_COUNTED * ENTRY_BYTES)
                + stretches.length
                + (trace == null ? 0 : trace.bytes())
                + (long) Long.BYTES * holes.length;
    }

    private int firstKept() {
        return size() - LATEST;
    }

    private int indexOf(long position) {
        int i = position > last() || isBetweenKept(position) ? -1 : size() - 1;
        while (i >= 0 && position(i) != position) {
            i--;
        }
        return i;
    }

    private int size() {
        return kept.length / ENTRY_BYTES;
    }

    private long position(int index) {
        return ByteBuffer.wrap(kept).getLong(index * ENTRY_BYTES);
    }

    private int digest(int index) {
        return ByteBuffer.wrap(kept).getInt(index * ENTRY_BYTES + Long.BYTES);
    }
}
