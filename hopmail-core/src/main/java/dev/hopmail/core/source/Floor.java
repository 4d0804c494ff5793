package dev.hopmail.core.source;

import org.jspecify.annotations.Nullable;

/**
 * What an agent had from a source before that declared its epochs or took its device's name. Nothing says which epoch those
 * records were of, so one that may be among them is never saved.
 */
record Floor(Progress progress) {
    /** For a boot or a device. Null if the letter was never saved here. */
    @Nullable
    Fate judge(SourceLetter letter) {
        Fate fate = ofRepeat(letter);
        if (fate == null || fate == Fate.REUSED) {
            return null;
        }
        // A device that has restarted may say the same under the same number, but not at the same time.
        return fate == Fate.DUPLICATE && letter.micros() != SourceLetter.NO_TIME ? fate : Fate.REPORTED_ELSEWHERE;
    }

    /**
     * For a log, whose offsets go on from these unless it was cut. Null if the letter is new.
     *
     * @param followsNew whether an earlier record of the log was new, which makes this one's offset no evidence
     */
    @Nullable
    Fate judgeInLog(SourceLetter letter, boolean followsNew) {
        Fate fate = ofRepeat(letter);
        EpochMark mark = progress.of(Epoch.ONLY);
        if (fate == Fate.REUSED && (followsNew || (mark != null && mark.isContradictedBy(letter)))) {
            return null;
        }
        return fate == Fate.UNPROVEN && followsNew ? Fate.REPORTED_ELSEWHERE : fate;
    }

    private @Nullable Fate ofRepeat(SourceLetter letter) {
        EpochMark mark = progress.of(Epoch.ONLY);
        if (progress.mayHaveForgotten(letter)) {
            return Fate.DOUBTFUL;
        }
        return mark == null || letter.position() > mark.last() ? null : mark.ofRepeat(letter);
    }
}
