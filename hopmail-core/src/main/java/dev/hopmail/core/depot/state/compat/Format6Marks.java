package dev.hopmail.core.depot.state.compat;

import dev.hopmail.core.source.SourceMark;

/** A source's mark under {@link OldRule#MARKS_WITHOUT_HOLES}. */
public final class Format6Marks {
    public static final int FIRST = 8;

    private Format6Marks() {}

    /** Leaves out all that format 6 cannot hold. */
    public static SourceMark of(SourceMark mark) {
        return new SourceMark(
                mark.kept(),
                mark.gapped(),
                mark.newestMicros(),
                mark.reused(),
                0,
                0,
                SourceMark.EMPTY.holes(),
                0,
                SourceMark.EMPTY.stretches(),
                0,
                null);
    }
}
