package dev.hopmail.core.call;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.log.LogPosition;
import dev.hopmail.core.node.Right;

/** What a backup asks of members. It reads all that the cluster holds, so only an admin may. */
public sealed interface BackupRequest extends Request {
    /** A read asks for up to this many times what a log sends in one go. */
    int MOST_STEPS = 16;

    @Override
    default Right right() {
        return Right.RECOVER;
    }

    /** Of a leader: commits an entry with at least that cut number. Answered with {@link BackupAnswer.Raised}. */
    @Tag(100)
    record RaiseCut(long atLeast) implements BackupRequest {}

    /**
     * Of the roster's leader: that cut is durable.
     *
     * @param ageMicros since it began
     * @param alertAfterSeconds the age at which the newest cut is too old, or 0 for never
     */
    @Tag(104)
    record NoteCut(long era, long cut, long ageMicros, long alertAfterSeconds) implements BackupRequest {}

    /** Of any member. Answered with {@link BackupAnswer.Extent}. */
    @Tag(101)
    record DescribeLog() implements BackupRequest {}

    /**
     * Of any member: it keeps its snapshot and log for the next ten seconds, if its disk allows. Answered with {@link
     * BackupAnswer.Extent}, or with {@link BackupAnswer.Gone} while it is still replacing that snapshot. The snapshot
     * may be one that it has only just begun.
     */
    @Tag(180)
    record KeepLog() implements BackupRequest {}

    /**
     * Of any member: a reader still needs the entries after {@code from} up to {@code through}, which may be none, and the
     * snapshot at {@code from} if there is one. It is repeated each second. Answered with {@link BackupAnswer.Extent}.
     */
    @Since(7)
    @Tag(105)
    record PinLog(long from, long through) implements BackupRequest {}

    /** Of any member. Answered with {@link BackupAnswer.Chunks} or {@link BackupAnswer.Gone}. The first position is 0. */
    @Tag(102)
    record ReadSnapshot(long index, long position, int steps) implements BackupRequest {}

    /** Of any member. Answered with {@link BackupAnswer.Entries} or {@link BackupAnswer.Gone}. */
    @Tag(103)
    record ReadLog(LogPosition after, int steps) implements BackupRequest {}

    /**
     * Of any member, for a salvage: it serves nothing until this link ends, which may read its whole log. Answered with
     * {@link BackupAnswer.Frozen}.
     */
    @Tag(109)
    record Freeze() implements BackupRequest {}

    /** Of any member. Answered with {@link BackupAnswer.Digest}. */
    @Since(7)
    @Tag(106)
    record ReadDigest(LogPosition entry) implements BackupRequest {}
}
