package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.node.Invariant;

/**
 * What an agent remembers of one epoch. Only {@code last} decides whether a record is new. The rest can prove that a record
 * whose position has passed was never saved, so that it is not called a duplicate.
 *
 * @param era the one in which the last record was saved
 * @param reused whether a new record has come under an old position, which shows that the source's declaration is false
 * @param oldestMicros no record had an earlier time, apart from those in {@code samples}
 * @param newestMicros no record had a later time
 * @param stretches as {@link Stretches} has them
 */
@Since(8)
public record EpochMark(
        Epoch epoch,
        long first,
        long last,
        long era,
        Omissions omissions,
        boolean reused,
        long oldestMicros,
        long newestMicros,
        Samples samples,
        byte[] stretches) {
    private static final int OBJECT_BYTES = 192;

    static EpochMark empty(Epoch epoch) {
        return new EpochMark(
                epoch,
                SourceMark.NONE,
                SourceMark.NONE,
                0,
                Omissions.NONE,
                false,
                Long.MAX_VALUE,
                SourceLetter.NO_TIME,
                Samples.NONE,
                Stretches.NONE);
    }

    boolean isEmpty() {
        return last == SourceMark.NONE;
    }

    /** This mark once that letter has been saved. The first of an era may pass records that a restore has lost. */
    EpochMark with(SourceLetter letter, long savedIn, boolean jumped) {
        long position = letter.position();
        Invariant.check(position > last, "an epoch's position only rises");
        boolean leavesHole = !isEmpty() && (jumped || letter.passesOne() || savedIn != era);
        return new EpochMark(
                epoch,
                isEmpty() ? position : first,
                position,
                savedIn,
                leavesHole ? omissions.with(last, position) : omissions,
                reused,
                Math.min(oldestMicros, letter.micros()),
                Math.max(newestMicros, letter.micros()),
                samples.with(letter, Samples.FIRST),
                Stretches.with(stretches, last, position));
    }

    EpochMark as(Epoch other) {
        return new EpochMark(
                other, first, last, era, omissions, reused, oldestMicros, newestMicros, samples, stretches);
    }

    EpochMark afterReuse() {
        return new EpochMark(epoch, first, last, era, omissions, true, oldestMicros, newestMicros, samples, stretches);
    }

    EpochMark withoutDetail() {
        return new EpochMark(
                epoch, first, last, era, omissions, reused, oldestMicros, newestMicros, Samples.NONE, Stretches.NONE);
    }

    EpochMark withoutOldestGaps(int gaps) {
        return new EpochMark(
                epoch,
                first,
                last,
                era,
                omissions.withoutOldest(gaps),
                reused,
                oldestMicros,
                newestMicros,
                samples,
                stretches);
    }

    /** Judges a letter at or below {@link #last}. */
    Fate ofRepeat(SourceLetter letter) {
        long position = letter.position();
        if (position < first) {
            return Fate.REUSED;
        } else if (samples.covers(position)) {
            return samples.keeps(position, letter.digest()) ? Fate.DUPLICATE : Fate.REUSED;
        } else if (letter.micros() > newestMicros || letter.micros() < oldestMicros) {
            return Fate.REUSED;
        }
        return Stretches.ofLeftOut(stretches, position, omissions.fateAt(position))
                .orElse(reused ? Fate.DOUBTFUL : Fate.UNPROVEN);
    }

    /** Whether a letter that was never saved is from another run of the counter, and was not merely left out. */
    boolean isContradictedBy(SourceLetter letter) {
        return samples.has(letter.position())
                || (letter.micros() > newestMicros
                        && omissions.fateAt(letter.position()).isEmpty());
    }

    /** A counter that serves many agents may start again, and fall between all the first positions of one. */
    boolean isUnexplainedAmongFirst(long position) {
        return samples.isAmongFirst(position) && omissions.fateAt(position).isEmpty();
    }

    long bytes() {
        return OBJECT_BYTES
                + 3L * epoch.boot().length()
                + omissions.bytes()
                + samples.entries().length
                + stretches.length;
    }
}
