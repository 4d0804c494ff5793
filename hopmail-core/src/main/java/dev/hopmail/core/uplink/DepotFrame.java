package dev.hopmail.core.uplink;

import dev.hopmail.client.Hold;
import dev.hopmail.core.cluster.District;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Frame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a member of a depot to a host. */
public sealed interface DepotFrame extends Frame {
    /** The tag of the one that is written in place. */
    int DELIVER = 85;

    /**
     * A sign of life. From the leader it also paces the host.
     *
     * @param term the leader's, or 0 from a follower
     * @param applied the weight of this session's turns that have been applied or rejected
     * @param turnWindow no turn may start while this much is unapplied
     * @param ping the time in the {@link HostFrame.Ping} that it answers, or 0
     * @param gatherNanos how long after the host's last packet a timer's turn should wait to share one
     * @param agents those seated on the host and not parked, whether or not it has their copies
     */
    @Tag(80)
    record Pulse(long term, long applied, int turnWindow, long ping, long gatherNanos, int agents)
            implements DepotFrame, Control {
        public static final Pulse FOLLOWING = new Pulse(0, 0, 0, 0, 0, 0);
    }

    /** Asks for a {@link HostFrame.Loaded} if the host has that copy. */
    @Tag(90)
    record AskLoaded(long attachment) implements DepotFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /**
     * A member's wall clock, in answer to the beat that carried {@code askedNanos}, and whether the host shares it.
     * It renews a lease only at a host whose holds have the digest {@code holds}.
     */
    @Tag(147)
    record Time(
            long askedNanos,
            long micros,
            boolean sameMachine,
            @Since(8) long holds) implements DepotFrame, Control {}

    /** Whether the agent's timers must wait, because too much of its mail cannot be sent yet. */
    @Tag(100)
    record HoldTimers(long attachment, boolean hold) implements DepotFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** That timer may fire if it is due, although the agent's timers are held and an earlier one waits. */
    @Tag(106)
    @Since(Overtake.LEVEL)
    record Overtake(long attachment, String timer) implements DepotFrame {
        public static final int LEVEL = 7;

        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** That many of the agent's timers may fire, whatever mail of its waits. */
    @Tag(104)
    record PassTimers(long attachment, int timers) implements DepotFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** The frame of the last {@link HostFrame.AskRoom} may be sent. */
    @Tag(161)
    record Room() implements DepotFrame {}

    @Tag(81)
    record Redistricted(District district) implements DepotFrame {}

    /**
     * This member leads, so this link is the uplink. The host stops its agents and makes an offer.
     *
     * @param untilMoved the host is to move away, so this counts only from the depot that served it last
     */
    @Tag(82)
    record Welcome(long term, boolean untilMoved) implements DepotFrame, Barrier {}

    /** The host has changed district, and nothing follows. It hangs up, which shows that it has had every order. */
    @Tag(195)
    record Farewell() implements DepotFrame, Barrier {}

    /**
     * A bit for each offered copy that matches the committed state. The host drops the rest, and mail starts again from each
     * mailbox's head.
     *
     * @param cut no command has been released under a higher cut number
     * @param holds all that cover the host, or null if its offer has their digest
     * @param holdsFollow they are not yet all, so this gives no lease. The rest come as {@link HoldsChanged}
     */
    @Tag(83)
    record Keep(
            byte[] bits,
            long cut,
            @Since(8) @Nullable List<Hold> holds,
            @Since(9) boolean holdsFollow) implements DepotFrame, Barrier {}

    /** A change of the holds that cover the host. Answered with {@link HostFrame.HoldsSynced}. */
    @Tag(107)
    @Since(8)
    record HoldsChanged(List<Hold> placed, List<String> released) implements DepotFrame {}

    /** The next piece of an encoded {@link WorkingCopy}. An attachment is loaded at most once, ever. */
    @Tag(84)
    record Load(long attachment, int wholeBytes, Slice piece) implements DepotFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    @Tag(DELIVER)
    record Deliver(long attachment, Entry entry) implements DepotFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    @Tag(86)
    record Evict(long attachment) implements DepotFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /** The announced turn may run. {@code caution} is for the next. */
    @Tag(87)
    record Go(long attachment, Caution caution) implements DepotFrame {
        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /**
     * The agent has not left after that many turns, counted from its first. So it may run on behind a hop among them.
     *
     * @param ahead for how many more turns it is expected to stay, unless one of them records an effect
     */
    @Tag(103)
    record HopWaits(
            long attachment, long turns, @Since(AHEAD_LEVEL) long ahead) implements DepotFrame {
        public static final int AHEAD_LEVEL = 6;

        @Override
        public long orderKey() {
            return attachment;
        }
    }

    /**
     * Asks for {@link HostFrame.AttemptsEnded}, for that depot, once the process with that boot has no attempt at the
     * effect under way. It has the order key of {@link Perform}, so that it overtakes none.
     */
    @Tag(140)
    record AskAttempts(int depot, String agent, long number, String id, int attempts, long boot) implements DepotFrame {
        @Override
        public long orderKey() {
            return agent.hashCode();
        }
    }

    /**
     * Releases one attempt at a committed effect.
     *
     * @param host the one that it is bound to, or empty if it needs a shared connector
     * @param uncertain an earlier attempt may have acted
     * @param cut the cut number of the entry that released it
     * @param recall this attempt may have been released before and must not be again, so only say what is known of it
     * @param ageMicros at least this long has passed since the effect was recorded, whatever the wall clocks say.
     *     It is {@link #UNTIMED} if nobody knows
     * @param holder of a recall: no other process than the one that is asked can have been given the attempt
     * @param within null if its deadline is an instant
     * @param refusal unless it is empty, the host's gate refuses the command with it once the locks have judged it
     * @param refusalIfShared the same, but only if its connector is a shared one
     */
    @Tag(89)
    record Perform(
            String agent,
            long incarnation,
            long number,
            int attempt,
            Action.Act effect,
            String host,
            boolean uncertain,
            boolean recall,
            long ageMicros,
            long cut,
            @Since(HOLDER_LEVEL) boolean holder,
            @Since(8) Action.@Nullable Within within,
            @Since(8) String refusal,
            @Since(8) String refusalIfShared)
            implements DepotFrame {
        public static final int HOLDER_LEVEL = 7;
        public static final long UNTIMED = -1;

        @Override
        public long orderKey() {
            return agent.hashCode();
        }
    }

    /** That bundle is staged. Repeated until the host answers with {@link HostFrame.Prefetched}. */
    @Tag(223)
    record Prefetch(long bundle) implements DepotFrame, Control {}
}
