package dev.hopmail.core.source;

import dev.hopmail.core.node.Invariant;
import java.nio.ByteBuffer;

/**
 * What an agent remembers of one source. A counter that starts again meets the first records, and a replay the latest, so
 * it keeps the positions and digests of both.
 *
 * @param kept a position and a digest for each, in rising order
 * @param gapped whether records between the first and the latest have been forgotten
 * @param newestMicros the latest time of any record that was saved
 * @param reused whether the source has sent a new record under an old position
 */
public record SourceMark(byte[] kept, boolean gapped, long newestMicros, boolean reused) {
    /** Below every position. */
    public static final long NONE = -1;

    public static final SourceMark EMPTY = new SourceMark(new byte[0], false, SourceLetter.NO_TIME, false);

    private static final int FIRST = 8;
    private static final int LATEST = 16;
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
    private static final int OBJECT_BYTES = 160;

    public long last() {
        return kept.length == 0 ? NONE : position(size() - 1);
    }

    /** This mark once that letter has been saved. */
    public SourceMark with(SourceLetter letter) {
        Invariant.check(letter.position() > last(), "a source's position only rises");
        boolean full = size() == FIRST + LATEST;
        ByteBuffer next = ByteBuffer.allocate(kept.length + (full ? 0 : ENTRY_BYTES));
        if (full) {
            next.put(kept, 0, FIRST * ENTRY_BYTES).put(kept, (FIRST + 1) * ENTRY_BYTES, (LATEST - 1) * ENTRY_BYTES);
        } else {
            next.put(kept);
        }
        next.putLong(letter.position()).putInt(letter.digest());
        return new SourceMark(next.array(), full, Math.max(newestMicros, letter.micros()), reused);
    }

    public SourceMark afterReuse() {
        return new SourceMark(kept, gapped, newestMicros, true);
    }

    /** Judges a letter whose position has passed. */
    public Fate ofRepeat(SourceLetter letter) {
        if (gapped && letter.position() > position(FIRST - 1) && letter.position() < position(FIRST)) {
            if (letter.micros() > newestMicros) {
                return Fate.REUSED;
            }
            return reused ? Fate.DOUBTFUL : Fate.PRESUMED_DUPLICATE;
        }
        for (int i = 0; i < size(); i++) {
            if (position(i) == letter.position() && digest(i) == letter.digest()) {
                return Fate.DUPLICATE;
            }
        }
        return Fate.REUSED;
    }

    /** The most heap that it takes under that name. */
    public static long footprint(String source) {
        return OBJECT_BYTES + (FIRST + LATEST) * ENTRY_BYTES + 3L * source.length();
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
