package dev.hopmail.core.group;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;

/**
 * What precedes the records of a log entry.
 *
 * @param format that of the records. An old entry must do just what it did when it committed.
 * @param micros the proposing leader's clock
 * @param cut its {@linkplain CutNumber cut number}: the entry is in a backup's cut {@code n} if this is at most {@code n}.
 *     It is 0 before format 5.
 */
public record EntryHeader(int format, long micros, long cut) {
    /** Leaves the input at the first record, and set to its format. */
    public static EntryHeader read(In in) {
        return new EntryHeader(in.readFormat(), in.readLong(), in.format() < 5 ? 0 : in.readLong());
    }

    public void write(Out out) {
        out.writeByte(format);
        out.writeLong(micros);
        out.writeLong(cut);
    }
}
