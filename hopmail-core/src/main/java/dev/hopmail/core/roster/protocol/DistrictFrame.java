package dev.hopmail.core.roster.protocol;

import dev.hopmail.client.Hold;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.hold.PollFrame;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.node.Frame;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What depots' leaders say to each other and to the roster about hosts that change district. Those about a move are repeated until the map
 * shows that it has ended, and {@code version} is that of the move.
 */
public sealed interface DistrictFrame extends Frame {
    /** From a host's new depot to its old one. {@code heard} says that the host has a link to the new one's leader. */
    @Tag(190)
    record Claim(
            String host,
            long version,
            boolean heard,
            @Since(9) @Nullable Taken taken) implements DistrictFrame, Control {}

    /**
     * How far the new depot has the old one's unknown outcomes, as that depot's leader of that term numbers them.
     *
     * @param shared for those behind shared connectors, which need come only once for all hosts
     * @param local for those at this host's devices
     */
    @Since(9)
    record Taken(long term, long shared, long local) {
        public static Taken none(long term) {
            return new Taken(term, 0, 0);
        }
    }

    /** The outcomes after {@code from} and up to {@code through}. Only the {@code last} page hands the host over. */
    @Since(9)
    record Page(Taken from, long through, boolean last) {}

    /** The answer while the host, or an agent of it, is held back. {@code queued} says that it only waits its turn. */
    @Tag(191)
    record NotYet(String host, long version, String why, boolean queued) implements DistrictFrame, Control {}

    /**
     * The answer once it does not, and has committed all that it ever told the host.
     *
     * @param emptied all the host's agents have landed, too
     * @param holds those that cover the host, which the new depot commits before it serves it
     * @param unknown likewise, the unknown outcomes at its devices and behind shared connectors
     * @param attempts those under way at the host, of the agents that it still answers for. Null below level 9
     * @param page which of the outcomes it has, or null for all
     */
    @Tag(192)
    record Ceded(
            String host,
            long version,
            boolean emptied,
            @Since(8) List<Hold> holds,
            @Since(8) List<UnknownOutcome> unknown,
            @Since(9) @Nullable List<PollFrame.Attempt> attempts,
            @Since(9) @Nullable Page page)
            implements DistrictFrame, Control {}

    /** From the new depot to the roster: the move may end. */
    @Tag(193)
    record Moved(String host, long version) implements DistrictFrame, Control {}

    /** From the new depot to the roster: the old one has long held the host back, for that reason. */
    @Tag(194)
    record Stuck(String host, long version, String why) implements DistrictFrame, Control {
        /** The reason that the roster notes in the move, for the old depot's later leaders. */
        public static final String CUT_OFF = "it has no link to its new depot's leader";
    }

    /** The roster's answer to any of these, since a link that gets none is given up. */
    @Tag(197)
    record Noted() implements DistrictFrame, Control {}

    /**
     * From each depot's leader to the roster, about its last second.
     *
     * @param busy the percentage of the time for which it worked
     * @param behind its hosts hold their timers back
     * @param hosts the weight of each one's turns, if it was in session throughout
     * @param lateMillis how long its hosts' timers wait on average, or its own work if that is longer. It is 0 only before level 9
     */
    @Tag(196)
    record Work(
            int busy,
            boolean behind,
            Map<String, Long> hosts,
            @Since(9) long lateMillis) implements DistrictFrame {
        /** Mail is late from here on, since a message meets such a wait about four times. */
        public static final int LATE_MILLIS = 50;

        /** A leader that is less busy than this can take work from others. */
        public static final int CALM = 45;
    }
}
