package dev.hopmail.core.log;

import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Frame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the members of one group say to each other. Any of it may be lost, repeated or reordered. */
public sealed interface LogFrame extends Frame {
    /** The sender's term. */
    long term();

    /** An answer to a leader or a candidate, which shows whether their logs have parted within one term. */
    interface ShowsTip {
        /** Null below level 7. */
        @Nullable
        Tip tip();
    }

    /** Asks a member to stand for election at once. An {@code urgent} one passes the entries that are queued for it. */
    @Tag(1)
    record TakeOver(long term, boolean urgent) implements LogFrame {
        @Override
        public Priority priority() {
            return urgent ? Priority.CONTROL : Priority.ORDINARY;
        }
    }

    /** Raft's pre-vote: asks whether a member would vote for the sender, and changes nothing. */
    @Tag(2)
    record Poll(long term, long lastIndex, long lastTerm) implements LogFrame, Control {}

    @Tag(3)
    record PollAnswer(
            long term,
            long boot,
            boolean verified,
            boolean granted,
            DiskOrigin disk,
            @Since(7) @Nullable Tip tip) implements LogFrame, Control, ShowsTip {}

    /** A request for a vote. {@code voterBoot} proves that it was made after the voter's last restart. */
    @Tag(4)
    record VoteRequest(long term, long candidateBoot, long voterBoot, long lastIndex, long lastTerm)
            implements LogFrame, Control {}

    /** A vote granted. {@code named} says that the request named the voter's current boot. */
    @Tag(5)
    record Vote(
            long term,
            long candidateBoot,
            long boot,
            boolean verified,
            boolean named,
            DiskOrigin disk,
            @Since(7) @Nullable Tip tip)
            implements LogFrame, Control, ShowsTip {}

    /**
     * Entries, or with none a heartbeat.
     *
     * @param attempt rises each time the leader starts over with this member, so that it can ignore older rejections
     * @param round the newest confirmation of leadership that the leader has asked for
     */
    @Tag(6)
    record Append(
            long term,
            int attempt,
            long previousIndex,
            long previousTerm,
            List<LogEntry> entries,
            long commit,
            long round,
            @Since(7) long previousDigest)
            implements LogFrame {
        /** A large one would travel as bulk anyway. Saying so spares its link a copy. */
        @Override
        public Priority priority() {
            return !entries.isEmpty() && entries.getFirst().bytes() > FRAGMENT_BYTES
                    ? Priority.BULK
                    : Priority.ORDINARY;
        }
    }

    /** The sender has synced the leader's log through {@code match}. Below level 7 it says nothing against its disk. */
    @Tag(7)
    record Ack(
            long term,
            long boot,
            boolean verified,
            long round,
            int attempt,
            long match,
            long applied,
            @Since(7) DiskOrigin disk,
            @Since(7) @Nullable Tip tip)
            implements LogFrame, Control, ShowsTip {}

    /** The sender lacks the previous entry. The logs can agree at most through the entry that it names. */
    @Tag(8)
    record Reject(
            long term,
            long boot,
            boolean verified,
            long round,
            int attempt,
            long hintIndex,
            long hintTerm,
            @Since(7) @Nullable Tip tip)
            implements LogFrame, Control, ShowsTip {}

    /**
     * Part of a snapshot. The pieces of an attempt are numbered from 0. The first few hold only parts of its encoded {@code trail}, and
     * only the next describes the rest in full.
     *
     * @param cut whether the last chunk goes on in the next piece's first
     */
    @Tag(9)
    record SnapshotPiece(
            long term,
            int attempt,
            Snapshot snapshot,
            int number,
            List<byte[]> chunks,
            boolean cut,
            boolean last,
            @Since(7) byte[] trail)
            implements LogFrame {}

    /**
     * Follows that many pieces, so any that the member lacks when it arrives are lost and not merely queued.
     *
     * @param pass rises each time the leader goes back, so that it goes back once for each loss
     */
    @Tag(12)
    record PiecesSent(long term, int attempt, Snapshot snapshot, int pass, int count) implements LogFrame {}

    /** The sender has only that many of the pieces that were sent. */
    @Tag(13)
    record PiecesLost(long term, int attempt, int pass, int received) implements LogFrame, Control {}

    /** The sender has written that many of the attempt's pieces. */
    @Tag(10)
    record PiecesWritten(long term, int attempt, int count) implements LogFrame, Control {}

    /** Stands in for an empty {@link Append}, which must keep its place, while entries wait for the link. */
    @Tag(29)
    record Heartbeat(long term, long round) implements LogFrame, Control {}

    /** Asks whether the member's log names any boot of the sender but the evidence's and {@code boot} since then. */
    @Tag(14)
    record ResumeRequest(long term, long boot, RestartEvidence evidence, List<String> voters)
            implements LogFrame, Control {}

    /** It names none. {@code boot} is the request's, and {@code verified} is about the sender. */
    @Tag(15)
    record ResumeAnswer(long term, long boot, boolean verified) implements LogFrame, Control {}

    /** The member's {@code boot} calls itself verified, but the sender's roll has {@code named} another. */
    @Tag(16)
    record Challenge(long term, long boot, long named) implements LogFrame, Control {}

    /** That boot has taken over from the named one, by restart evidence or an operator's word. */
    @Tag(17)
    record Succeeds(long term, long boot, long named) implements LogFrame, Control {}

    /** The leader's log lacks an entry that the sender knows to be committed, so most disks have gone back. */
    @Tag(28)
    record Contradicted(long term, Landmark seen) implements LogFrame, Control, Testimony {}

    /** A log's first entry, passed on to a founder that its leader never reached. */
    @Tag(18)
    @Since(7)
    record FirstRoll(long term, byte[] roll) implements LogFrame, Control {}

    /** Asks the member's server for room for large entries, from that index on. Repeated until they are acknowledged. */
    @Tag(26)
    @Since(AskRoom.LEVEL)
    record AskRoom(long term, int attempt, long index, long bytes) implements LogFrame, Control {
        static final int LEVEL = 7;
    }

    /** They may be sent now. */
    @Tag(27)
    @Since(AskRoom.LEVEL)
    record Room(long term, int attempt, long index) implements LogFrame, Control {}

    /**
     * The sender's monotonic clock, for {@link LostTime}. One goes ahead of all other frames on each link.
     *
     * @param clock as in {@link ClockNotes}
     * @param yourClock the receiver's, as the sender last heard it, or 0
     * @param yourNanos the least that this should read by now
     */
    @Tag(19)
    @Since(8)
    record Clock(long term, long clock, long nanos, long yourClock, long yourNanos) implements LogFrame, Control {}

    /** Tells a deposed leader of a later term. */
    @Tag(11)
    record LaterTerm(long term) implements LogFrame, Control {}
}
