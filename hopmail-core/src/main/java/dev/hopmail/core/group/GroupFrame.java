package dev.hopmail.core.group;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.MalformedException;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.flow.Grant;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Frame;
import java.util.List;
import java.util.Map;

/** How members keep track of leaders. */
public sealed interface GroupFrame extends Frame {
    /**
     * From a leader to the other groups, whose packets of mail to it should keep as far apart as its own.
     *
     * @param hostsDown left empty for a leader that has said that it has this list
     * @param downStamp tells that list from its others, and is 0 if no host is down
     * @param yourDownStamp that of the list which it has from the group that this goes to
     * @param hearsYou whether it has lately heard from the leader of the group that this goes to
     * @param boot as in its {@code Landmark}
     * @param strangers always 0. Only 0.6.0 counts hosts here
     * @param admitted likewise
     */
    @Tag(40)
    record Leading(
            long term,
            List<String> hostsDown,
            long downStamp,
            long yourDownStamp,
            Grant grant,
            long gatherNanos,
            boolean hearsYou,
            long boot,
            Landmark seen,
            long taken,
            @Since(7) int strangers,
            @Since(7) int admitted)
            implements GroupFrame, Control, Testimony {}

    /**
     * From a follower to the other members.
     *
     * @param hosts those that it hears, of which some may have died in the last seconds
     * @param stranded those of them that have just said that the leader does not answer
     * @param resting why it last gave up the lead, while it may not have it again
     * @param typical the same as {@code strict}. Only 0.6.0 reads it
     * @param stolenPercent how much of its machine's time has just been withheld. Only a large cluster's depots say
     */
    @Tag(41)
    record Hearing(
            int hosts,
            int stranded,
            String resting,
            Slowness lenient,
            Slowness strict,
            Slowness typical,
            long syncedIndex,
            @Since(9) int stolenPercent,
            @Since(9) boolean warmingUp)
            implements GroupFrame, Control {}

    /** From a follower that stays behind the others to the roster's members, with what makes it slow. */
    @Tag(67)
    record Lagging(String why) implements GroupFrame, Control {}

    /** From a follower to a leader whose server takes no new links from it, with the members whose servers do. It may be one itself. */
    @Tag(187)
    @Since(8)
    record Unreachable(List<String> prompt) implements GroupFrame, Control {}

    /** From a depot's member to a host, to measure how far away its hosts are. {@code sentAt} comes back in the answer. */
    @Tag(68)
    record Probe(long sentAt) implements GroupFrame, Control {}

    @Tag(69)
    record Echo(long sentAt) implements GroupFrame, Control {}

    /** From one member to another, with the asker's monotonic time. */
    @Tag(210)
    record AskTime(long nanos) implements GroupFrame, Control {}

    /**
     * Answers {@link AskTime} with the member's {@linkplain SteadyClock steady clock}, which may be that far ahead.
     *
     * @param leaptMicros how much more time has passed, if the late leaps of its wall clock were suspensions
     */
    @Tag(211)
    record Time(
            long askedNanos,
            SteadyTime time,
            long doubtNanos,
            @Since(9) long leaptMicros) implements GroupFrame, Control {}

    /**
     * From each member to the others.
     *
     * @param budget its server's, of heap
     * @param others what other groups hold of that
     * @param own what it holds itself, which is more than its fellows do if it cannot spill
     * @param diskQuota its server's, for spilled mail
     */
    @Tag(38)
    record MemoryUse(long budget, long others, long own, long diskQuota, long diskUsed, long micros)
            implements GroupFrame, Control {}

    /** From a leader to the member that it is about to hand over to: a piece of {@link Service#briefing}. */
    @Tag(49)
    record Briefing(byte[] piece, @Since(9) int topic) implements GroupFrame {
        public Briefing(byte[] piece) {
            this(piece, 0);
        }
    }

    /** Begins a briefing. It has the server that leads each other group, as far as this leader hears one. */
    @Tag(177)
    @Since(9)
    record Prepare(Map<Integer, String> leaders) implements GroupFrame {}

    /** Follows that many pieces of a briefing, with the leader's monotonic time. */
    @Tag(178)
    @Since(9)
    record AskBriefed(long nanos, int pieces) implements GroupFrame {}

    /**
     * Answers {@link AskBriefed}.
     *
     * @param linked whether it has stopped waiting for links to the other leaders
     * @param hosts those that it hears
     */
    @Tag(179)
    @Since(9)
    record Briefed(long askedNanos, int pieces, boolean linked, int hosts) implements GroupFrame, Control {}

    /** A follower's answer to another group's {@link Leading} or {@link Scouting}. */
    @Tag(181)
    @Since(9)
    record LedBy(String server, long term) implements GroupFrame, Control {}

    /** A frame to another group, with its sender's {@linkplain CutNumber cut number}. It travels as that frame would. */
    @Tag(63)
    @CodedBy(Marked.Coder.class)
    record Marked(long cut, Frame frame) implements GroupFrame {
        @Override
        public boolean patient() {
            return frame.patient();
        }

        @Override
        public Priority priority() {
            return frame.priority();
        }

        @Override
        public boolean mayBeCopied() {
            return frame.mayBeCopied();
        }

        @Override
        public Frame asCopy() {
            return new Marked(cut, frame.asCopy());
        }

        @Override
        public long orderKey() {
            return frame.orderKey();
        }

        /** Refuses one within another, since decoding those would have no bound on its depth. */
        public static final class Coder extends Codec<Marked> {
            private static final int TAG = Marked.class.getAnnotation(Tag.class).value();

            @Override
            public void write(Out out, Marked marked) {
                out.writeLong(marked.cut);
                Codec.of(Frame.class).write(out, marked.frame);
            }

            @Override
            public Marked read(In in) {
                long cut = in.readLong();
                if (in.hasMore() && in.array()[in.position()] == TAG) {
                    throw new MalformedException("a frame is marked twice");
                }
                return new Marked(cut, Codec.of(Frame.class).read(in));
            }
        }
    }

    /** Answers {@link Marked}: further frames on this link need not carry that number. */
    @Tag(64)
    record MarkSeen(long cut) implements GroupFrame, Control {}

    /** From a leader whose next letter costs more than its grant covers. The answer is a {@link Leading} with a larger one. */
    @Tag(55)
    @Since(8)
    record AskCredit(long bytes) implements GroupFrame, Control {}

    /** From a group's heir to other groups, whose leaders answer with {@link Leading}. It is {@code urgent} if a handover waits for that. */
    @Tag(39)
    record Scouting(Landmark seen, @Since(9) boolean urgent) implements GroupFrame, Control, Testimony {
        public Scouting(Landmark seen) {
            this(seen, false);
        }

        @Override
        public boolean leisurely() {
            return !urgent;
        }
    }

    /** A leader's answer to a {@link Testimony}: a later landmark, to keep in place of the one with that {@link Landmark#id}. */
    @Tag(170)
    record Remember(Landmark landmark, long judgedSeal) implements GroupFrame, Control {}

    /** From a leader with that boot to a depot's, after a cold election. */
    @Tag(171)
    record Check(long boot) implements GroupFrame, Control {}

    /** Answers a {@link Check} once all that the depot had taken by then has committed. */
    @Tag(172)
    record Checked(long boot, long mapVersion, Landmark seen, long taken) implements GroupFrame, Control, Testimony {}

    /** From a home's leader with that boot to the roster, with the depots that it has heard from. */
    @Tag(173)
    @Since(7)
    record Meeting(long boot, List<Integer> depots) implements GroupFrame, Control {}

    /** Answers a {@link Meeting} once it has committed, with the depots that any home has heard from. */
    @Tag(174)
    @Since(7)
    record Met(long boot, long mapVersion, List<Integer> depots) implements GroupFrame, Control {}
}
