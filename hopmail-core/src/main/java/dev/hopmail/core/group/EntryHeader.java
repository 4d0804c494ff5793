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
 * @param steady the leader's steady clock as it added the last record. Only depots keep one. It is written as its lead
 *     over {@code micros}, rounded up to whole milliseconds, which is mostly one byte.
 * @param revocations how many the leader's map has. That count only grows, so a map with fewer lacks one.
 */
public record EntryHeader(int format, long micros, long cut, SteadyTime steady, int revocations) {
    /** From which logs and snapshots count revocations. */
    public static final int REVOCATIONS_LEVEL = 7;

    /** Leaves the input at the first record, and set to its format. */
    public static EntryHeader read(In in) {
        int format = in.readFormat();
        long micros = in.readLong();
        long cut = format < 5 ? 0 : in.readLong();
        long run = format < 5 ? 0 : in.readLong();
        SteadyTime steady = run == 0 ? SteadyTime.NONE : new SteadyTime(run, micros + 1_000 * in.readLong());
        return new EntryHeader(format, micros, cut, steady, format < REVOCATIONS_LEVEL ? 0 : in.readInt());
    }

    public void write(Out out) {
        out.writeByte(format);
        out.writeLong(micros);
        out.writeLong(cut);
        out.writeLong(steady.run());
        if (steady.run() != 0) {
            out.writeLong(Math.ceilDiv(steady.micros() - micros, 1_000));
        }
        if (format >= REVOCATIONS_LEVEL) {
            out.writeInt(revocations);
        }
    }
}
