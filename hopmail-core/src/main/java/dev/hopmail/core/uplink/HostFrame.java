package dev.hopmail.core.uplink;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Frame;
import java.util.List;

/** From a host to a member of its depot. */
public sealed interface HostFrame extends Frame {
    /** The tag of the one that is read in place. */
    int TURNED = 72;

    /** Anything heavier waits for {@link DepotFrame.Room}. */
    int LARGE_BYTES = 1 << 20;

    /** The bytes that it carries for its agent. */
    default long weight() {
        return 0;
    }

    default boolean isLarge() {
        return weight() > LARGE_BYTES;
    }

    /** Asks for room for one large frame. */
    @Tag(160)
    record AskRoom(long bytes) implements HostFrame {}

    /**
     * A sign of life, to every member, with the host's clock, the version of its map and its certificate's end.
     *
     * @param timersHeldMicros how late its timers are while it holds them back, and otherwise 0
     * @param boot drawn at each start, which tells two processes of one name apart
     * @param correctionMicros what it adds to its clock, for turns and timers
     * @param askedNanos its monotonic clock if it wants a {@link DepotFrame.Time}, and otherwise 0
     * @param codeLateSeconds how long it has been fetching code that it should run, and otherwise 0
     * @param resting another member leads and answers, so this one's next beat comes only after {@link #RESTING_BEATS}
     * @param quietBeats how many beats a metered host leaves out after this one, and otherwise 0
     * @param eventsLost how many its spool has lost, and has yet to tell their agents of
     * @param unreachable names a few of the devices that its connectors cannot reach, and is otherwise empty
     * @param spooling the {@link dev.hopmail.core.cluster.DeviceMask} of the devices that have a backlog in its spool
     * @param bundle the one that it runs
     */
    @Tag(70)
    record Beat(
            long micros,
            long version,
            long certificateExpiry,
            long timersHeldMicros,
            long boot,
            long correctionMicros,
            Check check,
            long askedNanos,
            long codeLateSeconds,
            Landmark seen,
            boolean resting,
            @Since(8) int quietBeats,
            @Since(8) long eventsLost,
            @Since(8) String unreachable,
            @Since(9) long spooling,
            @Since(9) long bundle)
            implements HostFrame, Control, Testimony {
        public static final long INTERVAL_NANOS = 400_000_000;
        public static final int RESTING_BEATS = 9;

        /** An idle metered host beats to its leader once in so many intervals, which is 10 s. */
        public static final int METERED_BEATS = 25;

        /** The same for the other members. */
        public static final int METERED_RESTING_BEATS = 75;

        /** What its correction rests on. */
        public enum Check {
            /** No other clock bears its own out, so it runs nothing. */
            PENDING,
            /** It has not reached a majority of the members, and goes by its own clock, with which one of them agrees. */
            NONE,
            MAJORITY
        }
    }

    /** It could switch to that bundle at once. */
    @Tag(224)
    record Prefetched(long bundle) implements HostFrame, Control {}

    /** Each turn that begins from now on follows that step. Repeated at every beat. */
    @Tag(225)
    @Since(Canary.LEVEL)
    record Trying(Canary canary) implements HostFrame, Barrier {}

    /** Asks for a pulse once the turns ahead of it have been applied, and so times the queues that they pass. */
    @Tag(78)
    record Ping(long nanos) implements HostFrame {}

    /** Its leader may shorten the gaps between its packets to this. Without such word in a session, it shortens none. */
    @Tag(247)
    @Since(LeastGap.LEVEL)
    record LeastGap(long nanos) implements HostFrame, Control {
        public static final int LEVEL = 9;
    }

    /** The host obeys the holds with that digest, and its disk has them unless it has failed. */
    @Tag(108)
    @Since(8)
    record HoldsSynced(long digest) implements HostFrame, Control {}

    /**
     * Answers a welcome with the copies that the host would like to keep: pairs of an attachment and its last turn.
     *
     * @param holds the digest of those that it has
     * @param earlierHolds those that it has from before a restore
     */
    @Tag(71)
    record Offer(
            long term,
            long[] pairs,
            @Since(8) long holds,
            @Since(8) List<Hold> earlierHolds) implements HostFrame, Barrier {
        /** Of a host with no holds. */
        public Offer(long term, long[] pairs) {
            this(term, pairs, 0, List.of());
        }

        public int copies() {
            return pairs.length / 2;
        }

        public long attachment(int copy) {
            return pairs[2 * copy];
        }

        public long turns(int copy) {
            return pairs[2 * copy + 1];
        }
    }

    /** A turn to commit: the agent's {@code turn}-th, which ran on the state that the one before left. A hop is its last action. */
    @Tag(TURNED)
    record Turned(long attachment, long turn, Input input, Actions actions) implements HostFrame {
        public Turned(long attachment, long turn, Input input, List<Action> actions) {
            this(attachment, turn, input, Actions.of(actions));
        }

        @Override
        public long orderKey() {
            return attachment;
        }

        /** What a turn, and each message that it sets off, costs besides its bytes. */
        public static final int OVERHEAD = 256;

        /** What it takes of its host's windows. */
        @Override
        public long weight() {
            return OVERHEAD + actions.weight();
        }

        /** A link would find that out by itself, at the price of another copy. */
        @Override
        public Priority priority() {
            return isLarge() ? Priority.BULK : Priority.ORDINARY;
        }

        /** The failure that stands in for it if it breaks a limit. */
        public Failed refused(IllegalArgumentException breach) {
            return new Failed(attachment, input, "its depot refused the turn: " + breach.getMessage(), false, 0);
        }
    }

    /** A handler threw, hung or, if {@code fatal}, is ending its host. The host has dropped its copy. {@code canary} is the id of the one in force, or 0. */
    @Tag(73)
    record Failed(
            long attachment,
            Input input,
            String error,
            @Since(4) boolean fatal,
            @Since(Canary.LEVEL) long canary) implements HostFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** A careful agent's next turn, which waits for {@link DepotFrame.Go}. {@code canary} is as in {@link Failed}. */
    @Tag(74)
    record Starting(
            long attachment,
            Input input,
            @Since(Canary.LEVEL) long canary) implements HostFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /**
     * How one attempt at an effect ended.
     *
     * @param reach how far it got, if it failed
     * @param value what a read gave
     * @param repeatable another may follow without the risk of acting twice
     */
    @Tag(75)
    record Performed(
            String agent,
            long incarnation,
            long number,
            int attempt,
            Result result,
            AttemptException.Reach reach,
            boolean repeatable,
            long retryAfterMicros,
            String detail,
            Payload value)
            implements HostFrame {
        public static final String DEADLINE_PASSED = "its deadline passed";
        public static final String UNTIMED =
                "its deadline may have passed: its depot has restarted, and nobody timed how long it was down";

        /** The order is part of the disk format. */
        public enum Result {
            ACTED,
            REFUSED,
            /** It was not sent, because of its deadline. */
            LATE,
            FAILED,
            /** Nobody knows what became of it. */
            LOST,
            /** It was not sent, through no fault of its device. */
            PUT_OFF
        }

        @Override
        public long weight() {
            return value.bytes().length;
        }

        /** For a reading that there is no room for. It is tried again until its deadline. */
        public Performed failed(String why) {
            return new Performed(
                    agent,
                    incarnation,
                    number,
                    attempt,
                    Result.FAILED,
                    AttemptException.Reach.TURNED_AWAY,
                    repeatable,
                    0,
                    why,
                    Payload.EMPTY);
        }

        @Override
        public long orderKey() {
            return agent.hashCode();
        }
    }

    /**
     * The host has no attempt at that effect under way.
     *
     * @param acted it remembers that the device confirmed one
     * @param settled it knows that each of its own sent nothing, or had a final answer
     */
    @Tag(141)
    record AttemptsEnded(
            DepotFrame.AskAttempts question,
            boolean acted,
            @Since(SETTLED_LEVEL) boolean settled) implements HostFrame {
        public static final int SETTLED_LEVEL = 7;
    }

    /** The host's last process ended itself while that agent was at work. Nothing answers, so it is repeated. */
    @Tag(105)
    @Since(Crash.LEVEL)
    record Crashed(String agent, Crash crash) implements HostFrame {}

    @Tag(91)
    record Loaded(long attachment) implements HostFrame, Control {}

    /** The host has dropped a copy that an abandoned turn left half changed, or for which it had no room until now. */
    @Tag(76)
    record Reload(long attachment) implements HostFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** A turn was given up through no fault of its agent, and will run again. */
    @Tag(101)
    record Abandoned(long attachment) implements HostFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** A working copy does not fit in the host's heap. It has not been loaded, or has been dropped after its last turn. */
    @Tag(102)
    record NoRoom(long attachment) implements HostFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** A piece of a working copy has come, and was not the last. The next may follow at once. */
    @Tag(77)
    record TookPiece(long attachment) implements HostFrame, Control {}
}
