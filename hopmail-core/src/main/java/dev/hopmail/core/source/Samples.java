package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;
import java.nio.ByteBuffer;

/**
 * The positions and digests of the first and the latest records that were saved. A counter that starts again meets the
 * first, and a retry the latest.
 *
 * @param entries a position and a digest for each, in rising order
 * @param gapped whether records between the first and the latest have been dropped
 */
@Since(8)
public record Samples(byte[] entries, boolean gapped) {
    public static final Samples NONE = new Samples(new byte[0], false);
    public static final int FIRST = 32;
    public static final int LATEST = 16;

    static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** {@code first} is how many of the first records to keep, unless some have been dropped already. */
    public Samples with(SourceLetter letter, int first) {
        boolean full = gapped || size() == first + LATEST;
        ByteBuffer next = ByteBuffer.allocate(entries.length + (full ? 0 : ENTRY_BYTES));
        if (full) {
            next.put(entries, 0, oldestOfLatest() * ENTRY_BYTES)
                    .put(entries, (oldestOfLatest() + 1) * ENTRY_BYTES, (LATEST - 1) * ENTRY_BYTES);
        } else {
            next.put(entries);
        }
        return new Samples(
                next.putLong(letter.position()).putInt(letter.digest()).array(), full);
    }

    public long last() {
        return size() == 0 ? SourceMark.NONE : position(size() - 1);
    }

    /** Whether a record that was saved at that position would be here. */
    boolean covers(long position) {
        return size() > 0 && position >= position(0) && !isBetween(position);
    }

    public boolean isBetween(long position) {
        return gapped && position > position(oldestOfLatest() - 1) && position < position(oldestOfLatest());
    }

    /** Whether it lies between two of the first records, and later ones have been dropped. */
    public boolean isAmongFirst(long position) {
        return gapped && position > position(0) && position < position(oldestOfLatest() - 1);
    }

    public boolean has(long position) {
        return indexOf(position) >= 0;
    }

    /** Whether it has that very record. */
    public boolean keeps(long position, int digest) {
        int i = indexOf(position);
        return i >= 0 && digest(i) == digest;
    }

    private int indexOf(long position) {
        int i = position > last() || isBetween(position) ? -1 : size() - 1;
        while (i >= 0 && position(i) != position) {
            i--;
        }
        return i;
    }

    public int oldestOfLatest() {
        return size() - LATEST;
    }

    public int size() {
        return entries.length / ENTRY_BYTES;
    }

    public long position(int index) {
        return ByteBuffer.wrap(entries).getLong(index * ENTRY_BYTES);
    }

    public int digest(int index) {
        return ByteBuffer.wrap(entries).getInt(index * ENTRY_BYTES + Long.BYTES);
    }
}
